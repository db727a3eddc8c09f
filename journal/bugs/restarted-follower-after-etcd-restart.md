# A restart of etcd keeps a live majority unavailable

**Found by:** an independent model run that tested the fixes for restored metadata and empty workers.

**How it showed:** One replica was down. A follower stopped cleanly, etcd restarted with its data, and the follower
started again. The primary and the controller kept running, but the shard still gave 40001 after 20 s. Release 0.2
serves after 0.5 s.

**Cause:** A failed write to etcd starts a term, in which the new process does not count toward a confirming majority.
This is the cost in [restored-etcd-repeats-epoch.md](restored-etcd-repeats-epoch.md), without a change of the leader.

**Fix:** The leader alone cannot tell this from a restored etcd, an old disk and a deposed primary, but all controllers together
can: nodes get maps only from them. While a shard is unconfirmed, the leader asks each controller that the workers list. An
earlier confirmation holds if all have run since then, and none has published a map that the leader lacks. Trusting an etcd that
has the leader's own last write was rejected, because a backup from a pause of that leader has it too.

**Cost:** One more message, between controllers. If a controller has restarted or is down as well, the shard still waits for its
third replica: that controller can have published a failover which no running node remembers.

**Failed attempt** at that case: the leader skipped a controller that did not answer, unless a replica was marked as outdated.
`PausedLeader.InheritsNoConfirmationAfterARestore` then lost an acknowledged deposit once its follower returned with an image
instead of an empty disk. The silent controller had published a failover, and a restore of etcd and one old disk had erased it.
P7 and REP-7 cover that run, and the running nodes observe in it what they observe after a plain outage. The change also left
the reproduction unavailable in its one run, and was removed. That case, `stops_controller`, now requires the refusal.

**Tests:** `test_restarted_follower_waits_after_etcd_restart` in tests/integration/recovery/test_lost_majorities.py,
`LostMember.RestartedFollowerRestoresTheMajorityAfterAMetadataOutage` and `PausedLeader.InheritsNoConfirmationAfterARestore`.
