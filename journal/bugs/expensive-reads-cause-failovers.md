# 100 expensive reads caused failovers

**Found by:** an independent model run that tested resource limits.

**Symptom:** All workers missed heartbeats, and a writer got 08007.

**Cause:** One loop iteration detached 100 computations in a row, at 20 ms each. Later the loop
waited for seconds for a lock of the C library, while threads of idle priority exited.

**Fix:** A loop polls for I/O between two detachments. A thread of normal priority joins the exited
ones. A loop that waits while low-priority computations run counts as busy.

**Cost:** A loop that hangs during such a computation fails over after 15 s.

**Tests:** `test_expensive_reads_cause_failovers` in tests/integration/failover/test_expensive_reads.py.
