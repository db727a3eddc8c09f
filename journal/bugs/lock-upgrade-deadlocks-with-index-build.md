# A writer's stronger lock deadlocked with a waiting index build

**Found by:** an independent model run that tested the changes to table locks.

**Symptom:** While `CREATE INDEX` waited for a writer, that writer got 40P01 from `LOCK TABLE`, `ALTER TABLE` or
`TRUNCATE`, also in release 0.2. PostgreSQL completes both transactions.

**Cause:** The build holds `ACCESS SHARE` and tentative locks on the other shards, and only `ROW EXCLUSIVE` and
`ROW SHARE` could overtake a tentative lock.

**Fix:** Stronger modes overtake one too. The build's wait is a deadlock's preferred victim, and then releases
`ACCESS SHARE` and starts again.

**Cost:** `CREATE INDEX` and a new foreign key take two more round trips for each table.

**Tests:** `test_lock_upgrade_deadlocks_with_waiting_index_build`.
