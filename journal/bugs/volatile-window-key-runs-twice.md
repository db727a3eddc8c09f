# A volatile window key differed from the equal output

**Found by:** An independent model run that tested query plans.

**Symptom:** In `SELECT random(), row_number() OVER (ORDER BY random())`, the numbers did not follow the returned values.

**Cause:** The key and the output were evaluated separately.

**Fix:** One projection before the windows computes the value for both, and for equal keys of other windows.

**Cost:** None.

**Tests:** tests/sql/cases/volatile_window_arguments.sql.
