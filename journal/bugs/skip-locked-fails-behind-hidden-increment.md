# `SKIP LOCKED` waited for an ordinary holder of a hot row, and gave 40001

**Found by:** an independent model run that tested the transaction core.

**Symptom:** It needed a speculative increment of that row, and an exclusive request that was queued behind it. `NOWAIT`
failed in the same way.

**Cause:** A probe waits for a speculative holder in the lock's queue, and stayed there after the next request had got
the lock.

**Fix:** It leaves the queue, and reports the row as locked, once an open transaction has a conflicting lock that is not
speculative.

**Cost:** Such a waiter wakes every 2 ms.

**Tests:** `Speculation.LockProbeReportsTheOrdinaryHolderThatFollowsAWindow` in
tests/simulation/cluster/speculation_test.cpp.
