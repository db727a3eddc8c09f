# `RETURNING` reads the setting of another row

**Found by:** an independent model run that tested the changes to SQL results.

**How it showed:** An `UPDATE` called `set_config` for each row. `RETURNING current_setting(...)` gave all rows the
last value. Release 0.2 gave them the value from before the statement.

**Cause:** The call in `RETURNING` uses no column, so the planner hoisted it to one value for each batch.

**Fix:** If `SET`, `WHERE` or the inserted rows change a setting that `RETURNING` reads, the coordinator evaluates
`RETURNING` row by row. A `set_config` within a join, a `WITH` query or a subquery of an expression or of `UPDATE ...
FROM` is not yet detected.

**Cost:** Such a statement needs a request for each row.

**Test:** `test_returning_reads_setting_of_other_row` in tests/reproductions/sql_results/test_session_call_order.py.

**Still open:** a `set_config` within a subquery, as `test_returning_reads_setting_of_other_joined_row` shows.
