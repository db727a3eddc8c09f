# Two DDL statements that wait for one writer deadlock

**Found by:** an independent model run that tested the changes to table locks.

**How it showed:** `CREATE INDEX` or `ADD FOREIGN KEY` waits for an open writer, and `CREATE TABLE ... REFERENCES`, `REINDEX`,
`VALIDATE CONSTRAINT` or similar DDL on that table waits behind it. After the writer's commit, the second statement gets
40P01. Release 0.2 and PostgreSQL complete both.

**Cause:** `lock_indexed_tables` locks the shards before the catalog entry, and the other DDL uses the opposite order.

**Fix:** An index build releases its shard locks if other DDL has the catalog row, and waits for that first.

**Test:** `test_queued_ddl_statements_deadlock` in
tests/integration/locks/test_lock_queues.py.
