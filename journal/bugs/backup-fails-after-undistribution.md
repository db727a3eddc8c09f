# `undistribute_table` during a backup failed it

**Found by:** an independent model run that tested the operator's tools.

**Symptom:** The backup exited with "COPY shard available only for a distributed table" instead of starting again.

**Cause:** `COPY` checks its option `SHARD` against the current table before it notices that the snapshot is older than that
table.

**Fix:** After that error, the backup queries the table at its snapshot, which gives the error that makes it start again.

**Cost:** None.

**Tests:** `test_backup_fails_after_undistribution`.
