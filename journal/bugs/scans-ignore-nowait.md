# Scans before a row lock ignored NOWAIT and lock_timeout

Found by an independent model run that reviewed the code.

**Symptom.** With 32 or more shards, a statement whose condition selects no shard waited for a row in doubt despite `NOWAIT` or `lock_timeout`.

**Cause.** Only a locking request had the wait policy and the timeout. The shard probe is not one, nor is the scan before a sort or a join.

**Fix.** A fragment can limit its waits for commits. Those that read a table for a `NOWAIT` lock do so. The probe always does, and then leaves the wait to a locking request for all shards. Every read of a statement that takes locks carries its `lock_timeout`.

**Cost.** A statement whose probe waits for 200 ms has all shards as participants.

**Test.** `test_shard_probe_ignores_nowait_and_lock_timeout` in tests/integration/locks/test_nowait.py.
