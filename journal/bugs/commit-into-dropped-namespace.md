# Commits succeeded in a dropped schema or database

**Found by:** an independent model run that tested schema changes.

**How it showed:** A session that connected during `DROP DATABASE` survived, and its commits were unreadable.
A table of a `REPEATABLE READ` transaction committed in a dropped schema.

**Cause:** A login took no lock. The lock on a schema read its row at the snapshot, and so missed a newer
schema.

**Fix:** `DROP DATABASE` and a rename announce `ACCESS EXCLUSIVE` on the database, for which a login waits.
`CREATE SCHEMA` verifies its database, for the sessions of an unreachable coordinator. The lock on a schema
reads the latest row.

**Cost:** A login can wait for 5 s behind a `DROP DATABASE` that fails.

**Tests:** `test_login_continues_after_failed_drop_database`, and the reproductions
`session_commits_into_dropped_database` and `table_commits_in_dropped_schema`.
