# A dump had definitions newer than its rows

**Found by:** An independent model run that tested the operator's tools.

**Symptom:** `pg_dump` exited with 0 and omitted the rows that a concurrent transaction had moved out of a dropped
table. A backup had a new unique index with old duplicates, or old enum labels with rows in the new ones. `DROP
SEQUENCE` ended a backup, and `setval` could leave a sequence below the saved rows.

**Cause:** The system catalogs, `COPY TO` and sequence reads used the latest definitions, whatever the transaction's
snapshot.

**Fix:** The system catalogs read the catalog table, the roles and the databases at the transaction's snapshot. They do
so in a separate transaction, so that DDL is no conflict for `SERIALIZABLE`. In a dump's transaction, `COPY TO` and
cursors compare each table with that version and print its enum labels, and sequences ignore later resets. Functions in
a read-write transaction use the latest catalog, as in PostgreSQL.

**Cost:** Two more reads of shard 0 in each such transaction that uses a catalog. A dump gets 40001 if a table was
renamed or altered between its snapshot and its lock.

**Test:** `tests/integration/snapshots/test_catalog_snapshots.py`, and `test_backup_ignores_changes_that_do_not_wait_for_it` in
`tests/integration/backups/test_backup.py`.
