# Table locks gave 40P01 where PostgreSQL has no deadlock (K36)

**Found by:** the list of known bugs, and an independent model run that tested schema changes.

**How it showed:** A migration that held `SHARE` or had built an index deadlocked with a waiting write when it
went on to `ALTER TABLE`. A writer got 40P01 from `CREATE VIEW` while `CREATE INDEX` waited for it.

**Cause:** The waiter held `ACCESS SHARE`, or the catalog row of the table. DDL also requested all shards at
once.

**Fix:** A waiter queues on the first shard as the preferred victim, releases the `ACCESS SHARE` locks of its
statement after a deadlock, and queues again. An index build or a new foreign key locks the shards before the
catalog row. The first version of that also set the version of the table from its unlocked descriptor, and
`IndexFaults` showed shards that disagreed with the catalog for good.
An independent model run that attacked this fix found a new deadlock with other DDL, which locks the row first. The
build now requests the row without waiting, and otherwise releases the shards and starts again
(`test_two_ddl_statements_queue_behind_writer`).

**Cost:** One more round trip for DDL on a distributed table. Two DDL statements on one table still wait for
each other, and `LOCK TABLE` still needs every coordinator (K43).

**Tests:** `test_holder_alters_table_while_older_transaction_waits`, `tests/isolation/test_lock_waits.py`, and
the reproduction `waiting_index_build_deadlocks_with_writer`.
