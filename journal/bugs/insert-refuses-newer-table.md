# REPEATABLE READ could not insert into a newer table (B72)

**Found by:** the list of known bugs.

**Symptom:** `INSERT` gave 40001 for a table that was created after the snapshot.

**Cause:** Only a query could [treat that table as empty](snapshot-refuses-newer-relations.md), and it would then have missed its transaction's own rows.

**Fix:** A cursor of such a table returns those rows, and an `INSERT` that reads nothing is accepted. Its test of the primary key uses the newest version, as always.
34 statements on five tables, each also distributed, gave PostgreSQL's result or 40001.

**Open:** Other writes, and an `INSERT` into a table with a trigger, a foreign key, or a global or further unique index, because their checks can use a cursor, which hides the stored rows
(`test_repeatable_read_inserts_into_newer_table`). A read also gives 40001 once the inserting transaction has spilled on that shard.

**Cost:** A locking request can have `empty_relation_ids`.

**Tests:** `test_repeatable_read_writes_newer_table`.
