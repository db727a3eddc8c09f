# REINDEX failed another session's cursor (B69)

**Found by:** the list of known bugs.

**Symptom:** `FETCH` of an ordered cursor gave 40001 after a `REINDEX` without `CONCURRENTLY`.

**Cause:** Only the concurrent commands [waited for such readers](concurrent-index-drop-fails-cursor.md).

**Fix:** It waits before the build, which blocks no writer, and again after it. Each wait covers only the cursors that exist at its start, because overlapping ones would otherwise block it forever.

**Open:** A cursor that starts between the second wait and the commit still gets 40001: 6 of 18 did, in three sessions beside five consecutive commands (`test_cursor_starts_before_commit_of_reindex`).
PostgreSQL prevents that by blocking all new queries of the table, which the manual promises not to do.

**Cost:** Two more requests to each coordinator. The command waits for those cursors, the second time with the writers blocked, and can give 55P03 after `lock_timeout`.

**Tests:** `test_ordered_cursor_survives_reindex`, `test_reindex_waits_for_cursor_that_starts_during_build`, `test_reindex_does_not_wait_for_blocked_cursor`.
