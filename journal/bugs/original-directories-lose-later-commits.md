# Returning to the original directories after failed mounts loses commits

**Found by:** an independent model run that tested the fixes for restored metadata and empty workers.

**How it showed:** Two workers started empty. One shard refused, but the third worker rebuilt the one that it
led. That worker then crashed, and the other two committed 20 rows. After they were restarted with their
original directories, as docs/operations/failures.md says, the rows were gone without an error.

**Cause:** Only a takeover refuses an empty majority; a running primary rebuilds it. For that shard the original
directories are two older images.

**Fix:** The node record identifies the log of each process, and has a lower bound on its frames. If the next process lacks
that log, the controller marks its replicas as outdated, and a takeover counts them like empty ones. A mark ends when that
replica has caught up or the missing log returns. Until then the replica counts toward no commit, so the return is safe.

The same check covers other directories that passed as complete: copies of stopped and of running workers, the only
replica of a shard, copies after a loss of etcd if any saved map knows a later process, and copies that are restored after an
abandonment, which a second forced takeover used to accept.

A copy of a running worker from after its last recorded frame count is [another bug](copies-of-running-workers.md).

**Cost:** A rebuilt replica counts one heartbeat and one write to etcd later, and not while the controllers are down. A
shard with a majority of old directories now refuses even if the rest has every commit, which nobody can tell.
`LostMember.PausedLeaderForgetsACleanStop` expected it to serve, and now returns a latest disk first. While a worker is down,
the map version rises every 2 s under load. The metadata has new optional fields, and the heartbeat protocol is at version 3.

**Tests:** `test_original_directories_lose_later_commits` in tests/integration/recovery/test_lost_majorities.py, and
`OutdatedDirectory.*` in the simulation, with mutations.
