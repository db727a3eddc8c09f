# REPEATABLE READ could not lock a key that it had inserted again (B72)

**Found by:** the list of known bugs.

**Symptom:** Another session deleted a row after the snapshot, and the transaction inserted that key. Locking or updating its own row gave 40001.

**Cause:** The snapshot has both rows, and a lock request names only the key.

**Fix:** The shard returns both versions, and the scan compares them with the row that it has read. Only the deleted row gives 40001, as in PostgreSQL. So do two rows that the statement's columns cannot tell apart.

**Cost:** One read for such a key.

**Tests:** `test_repeatable_read_locks_reinserted_key`, `test_repeatable_read_refuses_deleted_row_of_reinserted_key`.
