# A view in a backup of 0.5 called the overload for a domain

**Found by:** the list of known bugs.

**Symptom:** A view that had passed an `OUT` parameter of a domain type to `f(int)` called `f(positive)` after a restore.

**Cause:** Up to 0.5, the fields of an anonymous record [had base types](copied-record-loses-domain.md), so the printed call needed no cast.

**Fix:** With `tessera.legacy_dump`, a new view or unquoted body is bound with those types. `tessera restore` sets it for formats up to 3. Of 17 views and bodies, 16 then had the results of 0.5, as after an upgrade.

The other view [calls both overloads](view-of-0-5-calls-both-overloads.md).

**Cost:** A new setting, which the user of `psql` must set for a dump of 0.5.

**Tests:** `test_legacy_dump_calls_base_overload`, and with the binary of 0.5, `test_backup_of_0_5_calls_other_overload`. That test had written its backup with the current tool.
