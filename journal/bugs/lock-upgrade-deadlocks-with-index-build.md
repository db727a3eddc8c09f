# A writer's stronger lock deadlocks with a waiting index build

**Found by:** an independent model run that tested the changes to table locks.

**How it showed:** While `CREATE INDEX` waits for a writer, that writer gets 40P01 from `LOCK TABLE`, `ALTER TABLE` or
`TRUNCATE`, also in release 0.2. PostgreSQL completes both transactions.

**Cause:** By reading: the build holds `ACCESS SHARE` and tentative locks on the other shards, and `Lock::can_overtake`
lets only `ROW EXCLUSIVE` and `ROW SHARE` overtake a tentative lock.

**Fix:** Open.

**Test:** `test_lock_upgrade_deadlocks_with_waiting_index_build` in
tests/reproductions/concurrency/test_lock_queues.py.
