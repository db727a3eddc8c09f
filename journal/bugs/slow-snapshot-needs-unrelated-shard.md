# A slow snapshot needs shards that its statement does not read

**Found by:** an independent model run that tested recent fixes.

**How it showed:** The controllers and one worker were down, so the map listed it as alive. A query read two shards of
other workers, one of which paused for 200 ms. It got 40001 after 40 s, and commits on a healthy shard took up to 1.3 s
meanwhile. Release 0.2 answers after 200 ms.

**Cause:** After an attempt of over 50 ms, `agree_on_snapshot` reads the clocks of all shards with a live primary.
`run_round` retries the unreachable ones for longer than the maximum acknowledgement delay, so no attempt succeeds.

**Fix:** Open.

**Test:** `test_slow_snapshot_needs_unrelated_shard` in tests/reproductions/hangs/test_slow_snapshots.py.
