# A resumed portal had the lock timeout of the last statement

**Found by:** an independent model run that tested clients.

**How it showed:** After pipelined inserts, a `FETCH` gave 55P03 instead of waiting for an advisory lock.

**Cause:** A portal without row locks continued without a statement of its own.

**Fix:** A portal that calls session functions begins one.

**Cost:** None.

**Tests:** The reproduction `group_leaves_lock_timeout_for_cursor`.
