# A cursor's condition kept the settings of its first FETCH

**Found by:** an independent model run that tested cursors with calls.

**Symptom:** After `SET` or `SET ROLE`, `WHERE tenant = current_setting(...)` still returned the earlier tenant's rows.

**Cause:** A stable call without columns is evaluated once and sent to the workers. PostgreSQL evaluates it for each row, unless it bounds an index scan.

**Fix:** In a plan that can be suspended, such a condition on a table runs on the coordinator for each fetched row. With `FOR UPDATE`, it runs before and after the lock. An index bound is still computed once. So is a condition below a sort, which PostgreSQL evaluates in the first `FETCH` too, unless an index replaces the sort. After `ANALYZE`, PostgreSQL sorts in the tester's case and gives Tessera's rows. To follow its other plan, the coordinator would have to receive and sort the rows of all tenants.

**Cost:** A cursor or a query with a fetch size transfers the rows that such a condition removes, if no index has its column.

**Tests:** `test_cursor_keeps_setting_of_first_fetch_in_condition`, `test_locking_cursor_uses_setting_of_each_fetch`.
