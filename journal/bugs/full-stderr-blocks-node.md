# A full pipe as stderr blocked the event loop

**Found by:** an independent model run that tested storage faults.

**Symptom:** When nothing read a node's log, its event loop stopped, and a worker counted as failed.

**Cause:** Each record was written with a blocking call.

**Fix:** A record is written at once only while stderr is writable. Otherwise it is queued for a thread, up to 4 MiB, and later records are dropped and counted.
A regular file is always writable, so its records are still written before the call returns, and a saturated disk can still delay that.

**Cost:** One `poll` call per record.

**Tests:** `test_full_stderr_blocks_event_loop`.
