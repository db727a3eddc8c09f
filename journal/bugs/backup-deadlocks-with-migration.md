# A backup and a migration deadlock without 40P01

**Found by:** an independent model run that tested the operator's tools.

**How it showed:** A backup started while a transaction was between `ALTER TYPE ... ADD VALUE` or
`create_distributed_table` and an `ALTER TABLE` of another table. Both waited until the migration's timeout.

**Cause:** The backup holds its locks in the session of `TableLocks`, and waits in that of pg_dump, so the server sees
no cycle. The empty query of `TableLocks` does not wait for this DDL, but pg_dump's `LOCK TABLE` does.

**Fix:** Open.

**Test:** `test_backup_deadlocks_with_migration` in tests/reproductions/backups/test_backup_completion.py.
