# Two waiting SHARE requests deadlock with the writer

**Found by:** an independent model run that tested the changes to table locks.

**How it showed:** Two sessions wait in `LOCK TABLE ... IN SHARE MODE` for a writer. Its next write gives 40P01 to the writer or
to both waiters. Release 0.2 and PostgreSQL complete all three transactions.

**Cause:** By reading: `wait_for_announced_lock` gives the second request a tentative lock on the first shard, and
`lock_on_shards` repeats that request. The shard marks only new modes as tentative, so the writer can no longer overtake.

**Fix:** A mode stays tentative through further tentative requests for the same table.

**Test:** `test_two_share_requests_deadlock_with_writer` in
tests/integration/locks/test_lock_queues.py.
