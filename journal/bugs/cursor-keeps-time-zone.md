# A cursor keeps the time zone of DECLARE, and a join's condition that of the first FETCH

**Found by:** an independent model run that tested the fixes of cursors, and variants of its case.

**Symptom:** After `SET timezone`, a cursor's conditions and outputs kept the earlier zone, even before the first `FETCH`. A condition over two joined tables,
such as `d.owner = current_setting(...) OR s.is_public`, kept the setting of the first `FETCH`.

**Cause:** An execution copied the settings once, and workers compute rows ahead of the reader. Only the session calls in the conditions of a single table ran on the coordinator.

**Fix:** In a cursor, an expression that depends on `TimeZone`, `DateStyle` or `IntervalStyle` counts like such a call: the query starts with the first `FETCH`, the coordinator
evaluates the expression, and each `FETCH` copies the settings again. Conditions over several tables follow the last join. That excludes the conditions of earlier joins and of queries with `LATERAL`:
an independent model run showed that those guard later functions (`test_cursor_postpones_join_guard`).

Rows below a sort keep the settings of the first `FETCH`. PostgreSQL returns the same rows if it sorts, as for the reported 12 rows after `ANALYZE`.
With 10,000 analyzed rows, or without statistics, it applies the later setting, so that case stays open. Its hash and merge joins likewise filter single tables ahead of `FETCH`.

An attempt moved `ORDER BY` below such a condition if an index provides the order, as for calls with side effects. That passed `test_ordered_cursor_keeps_setting_of_first_fetch` and failed
`test_sorted_cursor_keeps_setting_of_first_fetch`, and the first `FETCH` from 200,000 rows took 100 to 200 ms instead of 12 ms. It was discarded. The two cases differ only in `ANALYZE`,
so both pass only if a result depends on statistics, which are sampled in the background here.

The same holds for a join key: on tables without statistics, PostgreSQL also returned the rows of the first setting. With an index lookup, it applies the later one (`test_join_key_keeps_setting`).
An attempt moved such a key above the join, which then has no key. After the `SET`, one outer row was joined a second time, which PostgreSQL does in neither plan.
Joining 500 rows with 5,000 took 1,673 ms instead of 5 ms. It was discarded.

A named portal with a row limit gets the plan of a cursor. An unnamed one does not, because drivers use it to read a first row, and the next unnamed `Bind` or query closes it.
A `FOR UPDATE` cursor evaluates the condition on the coordinator before and after the lock. A condition on the only lateral item follows the join if that item is a function or has a `LIMIT`.
No condition moves if another one that can fail would then precede it, which a second independent model run found for `WHERE` (`test_cursor_postpones_where_guard`).

**Cost:** The coordinator of such a cursor, or of such a query with a fetch size, reads all rows that the other conditions select, unless an index bounds the scan. It was not measured.
Such a cursor from PL/pgSQL's `OPEN` is planned again at its first `FETCH`.
The errors of such a cursor come with `FETCH` instead of `DECLARE`, as in PostgreSQL.

**Tests:** `test_cursor_condition_keeps_time_zone`, `test_join_condition_has_setting_of_each_fetch`, `test_sorted_cursor_keeps_setting_of_first_fetch`.
`test_routine_cursor_keeps_time_zone`, `test_locking_cursor_keeps_time_zone`, `test_portal_has_time_zone_of_each_execute`, `test_lateral_condition_has_setting_of_each_fetch`.
`test_join_key_keeps_setting` and `test_ordered_cursor_keeps_setting_of_first_fetch` are expected failures.
