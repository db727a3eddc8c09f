# Repeated rewrites of one table made every backup fail

**Found by:** A model run that looked for the cause of the failed backups in the fault suite, whose messages were not
kept.

**Symptom:** Beside a loop of `create_distributed_table` and `undistribute_table`, a backup started 10 times and exited
with 1.

**Cause:** These statements do not wait for readers, and the rewritten table cannot be read at the backup's snapshot.

**Fix:** After such a failure, the backup takes its locks with `LOCK TABLE`, for which they do wait. It also starts
again after 72000, or if a database is dropped.

**Cost:** Such an attempt delays shard moves like any long transaction.

**Test:** `test_backup_succeeds_beside_repeated_rewrites` in `tests/integration/backups/test_backup.py`.
