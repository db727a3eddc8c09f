# `RETURNING` reads the setting of another row

**Found by:** an independent model run that tested the changes to SQL results.

**How it showed:** An `UPDATE` called `set_config` for each row. `RETURNING current_setting(...)` gave all rows the
last value. Release 0.2 gave them the value from before the statement.

**Cause:** Suspected: the call in `RETURNING` is hoisted to one value for each batch, and `enforce_evaluation_order`
does not count hoisted calls as readers of a modification.

**Fix:** Open.

**Test:** `test_returning_reads_setting_of_other_row` in tests/reproductions/sql_results/test_session_call_order.py.
