# DROP INDEX CONCURRENTLY failed another session's cursor (B69)

**Found by:** the list of known bugs.

**Symptom:** `FETCH` of an ordered cursor gave 40001 after `DROP INDEX` or `REINDEX` with `CONCURRENTLY`.

**Cause:** The command deleted the entries without waiting for readers, whose table locks exist only on their coordinators.

**Fix:** A session records the indexes of its suspended queries until its transaction ends, and the command polls all coordinators for them before it deletes the entries.
The deadlock detector does not see that wait, so it ends if the reader itself keeps waiting for a lock. That cursor then still gets 40001.

`REINDEX` without `CONCURRENTLY` [got that wait later](reindex-fails-cursor.md).

**Cost:** The command waits for such transactions, as in PostgreSQL, and can give 55P03 after `lock_timeout`.

**Tests:** `test_ordered_cursor_survives_concurrent_index_drop`, `test_concurrent_index_drop_does_not_wait_for_blocked_cursor`.
