# SKIP LOCKED skips a row of an acknowledged commit while its home shard is down

**Found by:** an independent model run that reviewed the code; another one reproduced it.

**Symptom:** A transaction locks a row without changing it, and commits. That row's worker misses the outcome and
restarts, while the coordinator and the home shard are down. `SKIP LOCKED` then skips the row, contrary to LOCK-5.

**Cause:** `is_finishing` waits for a prepared holder for only 200 ms. For a changed row, the scan waits for the outcome.

**Fix:** Open, and none was implemented. The shard cannot tell this holder from one that has not committed, so
`SKIP LOCKED` would have to wait for each holder in doubt. That would stop a queue's consumers for the whole outage.

**Tests:** `test_skip_locked_finds_restored_lock`, an expected failure.
