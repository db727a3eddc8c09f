# A backup and a migration deadlocked without an error

**Found by:** An independent model run that tested the operator's tools.

**Symptom:** A backup started between `ALTER TYPE`, `REINDEX` or `create_distributed_table` and an `ALTER TABLE` of the
same transaction. Neither ever ended.

**Cause:** The backup holds its locks in one session, and the `LOCK TABLE` of its `pg_dump` waited on the shards in
another, so the server saw no cycle.

**Fix:** In a transaction that has imported its snapshot, `LOCK TABLE` in `ACCESS SHARE` mode takes only the lock that a
query takes. A timeout for `pg_dump` with a restart also ended the deadlock, but failed in every attempt if DDL was
queued behind the exporter's own `LOCK TABLE`.

**Cost:** `pg_dump --snapshot` no longer blocks `create_distributed_table` unless the exporter does; it gets 40001
instead.

**Test:** `test_migration_does_not_deadlock_with_the_sessions_of_a_backup` in `tests/integration/backups/test_backup.py`, and
`test_backup_deadlocks_with_migration` in `tests/integration`.
