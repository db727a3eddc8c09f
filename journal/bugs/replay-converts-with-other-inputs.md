# The replay of a rewrite gave other values, or none

**Found by:** independent model runs that tested the repair after an abandonment.

**Symptom:** Old rows silently got other values if `USING` had read an application's setting, `now()` or `current_user`, or if its function or enum label had changed since. If the function had been
dropped, or was not inlined, the rows moved to `NAME_unconverted`.

**Cause:** The record had only the conversion's text and six settings, and the repair's session could not call stored functions.

**Fix:** The record also has the types that the statement names, the routines that it has resolved or called, the application's settings and the transaction's time. The repair runs those routines.
If a conversion reads other state of the session, or another table, the source's rows are saved as well. [Some rewrites cannot be repeated](../retired-relations.md#what-no-replay-can-do).

**Cost:** Larger records. A function's side effects are repeated for the replayed rows, as the table's owner.

**Tests:** The cases `DroppedFunctions`, `TemporaryFunction`, `ReplacedFunction`, `RenamedLabel` and `TimeAndSetting` of `LostRewrite`, and `AbandonmentRepair.SavesTheSourceOfAConversionWithUnrecordedInputs`.
