# A restored view of 0.5 called the overload for a domain

**Found by:** an independent model run that tested upgrades from release 0.5.

**Symptom:** A view passed a column of another view to `f(int)`. After an upgrade, a backup and a restore, it called `f(positive)`.

**Cause:** The column came from an `OUT` parameter, which [now keeps its domain](copied-record-loses-domain.md). The printed definition had no cast, because the stored column had the parameter's type.

**Fix:** An argument is also cast if an overload has a domain over its type.

**Cost:** Such definitions have one more cast. A backup that 0.5 itself has written lacks it.

**Tests:** `test_definition_casts_argument_of_base_overload`, and with the binary of 0.5, `test_restored_view_calls_other_overload`.
