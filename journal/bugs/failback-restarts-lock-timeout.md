# A failback restarts lock_timeout (open)

**Found by:** an independent model run that tested availability.

**Symptom:** A statement waits for a table lock or an advisory lock while its shard fails back. With a `lock_timeout` of 10 s, it gets 55P03 after 16 s,
against LOCK-1. This is a regression from the [migration of open transactions](open-transactions-prevent-failback.md).

**Cause:** The migration interrupts the wait. `RequestStream::fill_request` sends the full timeout again, and `Locker::wait_for_lock` starts it anew.

**Fix:** None was attempted. Subtracting the elapsed time on the coordinator was considered and rejected: the timeout applies to each lock wait of a request,
so later row lock waits would get 55P03 too early, as would requests that a drain has only delayed. The refusal should report the duration of the
interrupted wait, and the next request should deduct it from that wait alone.

**Tests:** `test_failback_restarts_lock_timeout` is an expected failure.
