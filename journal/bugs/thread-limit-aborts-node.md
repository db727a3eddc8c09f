# A node aborted when the system refused it a thread

**Found by:** an independent model run that tested assumptions and design.

**Symptom:** At `pids.max` or `RLIMIT_NPROC`, the next long computation ended the node.

**Cause:** A loop asserted that its standby thread had started, and a pool threw after it had queued its callback.

**Fix:** A loop without a standby runs its computations itself, and tries again before each. A pool continues with the threads that it has,
and those that statements need start their first thread with the process.

**Cost:** Up to seven idle threads. At the limit, a long computation stalls its loop.

**Tests:** `test_long_computations_run_at_thread_limit`.
