# A trigger missed earlier rows through a function with a built-in name

**Found by:** an independent model run that tested routines and triggers.

**Symptom:** A `BEFORE` trigger that called a stored `length(int)` gave all rows of an `INSERT` the same number.

**Cause:** Rows are written as a batch if the trigger calls only built-in functions, and that test used only the names.

**Fix:** Each statement also looks those names up in the trigger's search path. A stored overload ends the batching.

**Cost:** A cached catalog lookup for each function name and statement.

**Tests:** `test_overload_hides_trigger_query`.
