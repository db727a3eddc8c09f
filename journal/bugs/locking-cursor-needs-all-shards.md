# A locking cursor needed every shard

Found by an independent model run that tested the commit protocol.

**Symptom.** While one shard had no majority, every `DECLARE ... FOR UPDATE` under READ COMMITTED gave 40001.

**Cause.** The cursor's plan can change before its first `FETCH`, so its snapshot covered all shards, and failed if it missed one.

**Fix.** As under REPEATABLE READ, the snapshot leaves out the unavailable shards (`collect_view_snapshot`). Only a request of that cursor to one of them gives 40001.

**Cost.** None.

**Test.** `test_locking_cursor_needs_unrelated_shards` in tests/integration/failover/test_missing_replicas.py.
