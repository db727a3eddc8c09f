# A failback restarted lock_timeout

**Found by:** an independent model run that tested availability.

**Symptom:** A statement waited for a table lock or an advisory lock while its shard failed back. With a `lock_timeout` of 10 s, it got 55P03 after 16 s,
against LOCK-1. This was a regression from the [migration of open transactions](open-transactions-prevent-failback.md).

**Cause:** The migration interrupts the wait. `RequestStream::fill_request` sent the full timeout again, and `Locker::wait_for_lock` started it anew.

**Fix:** The refusal names the lock and the duration of the wait. The repeated request returns both, and the primary deducts the duration from a wait for
that lock alone. Subtracting the elapsed time on the coordinator would give 55P03 too early to the request's other waits, and to requests that a drain has only delayed.

**Cost:** One more field in a repeated request, and a copy of the key for each lock wait. The time between the refusal and the next wait does not count.

**Tests:** `test_failback_restarts_lock_timeout`.

**A gap in the fix:** An independent model run that tested the fix found that `CREATE INDEX CONCURRENTLY` waits for a transaction instead of a lock,
so nothing was deducted there. That is [fixed too](failback-restarts-index-wait.md).
