# REPEATABLE READ got 40001 from a newer table or index (B72)

**Found by:** the list of known bugs.

**Symptom:** After another session's `CREATE INDEX`, each open transaction with a snapshot failed if its plan used that index. A query of a new table failed instead of returning no rows.

**Cause:** A shard refuses every relation that is newer than the snapshot. It cannot tell a new table from a rewritten one, and loaded rows have timestamps from before their commit.

**Fix:** The statement runs again (`NewerRelations`). It is planned without scans of that index, which it still maintains. For a table, the coordinator reads the catalog at the snapshot. If neither
the OID nor the name existed, the request tells the shards to read the table as empty.

**Open:** Writes other than [a plain `INSERT`](insert-refuses-newer-table.md), row locks in a newer table, and `SERIALIZABLE` reads of it, still give 40001: an upsert or a validation would take loaded rows for old ones. So does a write to a newer global index.
A truncated, rewritten or replaced table gives 40001 on purpose, where PostgreSQL returns no rows.

**Cost:** One failed attempt for each such statement and relation.

**Tests:** `test_snapshot_precedes_index` and the tests `test_repeatable_read_*` in tests/integration/queries/test_postgres_differences.py.
