# `RETURNING` reads the setting of another row

**Found by:** an independent model run that tested the changes to SQL results.

**How it showed:** An `UPDATE` called `set_config` for each row. `RETURNING current_setting(...)` gave all rows the
last value. Release 0.2 gave them the value from before the statement.

**Cause:** The call in `RETURNING` uses no column, so the planner hoisted it to one value for each batch.

**Fix:** If any call of the statement changes a setting that `RETURNING` reads, the coordinator evaluates `RETURNING`,
row by row where the plan shows a dependency. A first version searched only some clauses, and missed joins and subqueries.

**Cost:** Such a statement needs a request for each row.

**Tests:** `test_returning_reads_setting_of_other_row` and `test_returning_reads_setting_of_other_joined_row` in
tests/integration/queries/test_session_call_order.py.
