# A restart of etcd keeps a live majority unavailable

**Found by:** an independent model run that tested the fixes for restored metadata and empty workers.

**How it showed:** One replica was down. A follower stopped cleanly, etcd restarted with its data, and the follower
started again. The primary and the controller kept running, but the shard still gave 40001 after 20 s. Release 0.2
serves after 0.5 s.

**Cause:** A failed write to etcd starts a term, in which the new process does not count toward a confirming majority.
This is the cost in [restored-etcd-repeats-epoch.md](restored-etcd-repeats-epoch.md), without a change of the leader.

**Fix:** Open. The leader cannot tell this from a restored etcd, an old disk and a deposed primary. By reasoning, trusting
the follower would lose commits in `RestoredMetadata.EmptyReplicaDoesNotFollowADeposedPrimary`.

**Test:** `test_restarted_follower_waits_after_etcd_restart` in tests/reproductions/lost_data/test_lost_majorities.py.
