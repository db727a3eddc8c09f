# One broken link prevents the replacement of lost replicas

**Found by:** an independent model run that tested membership leases and failure detection.

**Symptom:** One of two coordinators could not reach one of four workers. `admin wait` failed, and after
another worker died, none of its replicas was recreated. Release 0.2 recreates them.

**Cause:** `accepts_replicas` excludes the suspected worker, so `needs_move` finds too few accepting workers,
also for a shard that needs another target.

**Fix:** Open.

**Tests:** `test_broken_link_blocks_replacement` in tests/reproductions.
