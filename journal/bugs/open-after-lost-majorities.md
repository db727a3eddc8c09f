# Three open bugs beside lost majorities

An independent model run found these by attacking the fix for restored metadata. Each has an expected failure in
tests/reproductions/lost_data/test_lost_majorities.py. The options were assessed by reasoning; none was built.

| Bug | Cause | Options |
|---|---|---|
| Two workers start empty, a running primary rebuilds them and then crashes, and both get their original directories back. The commits in between are lost | Those directories are now two old disks, which nothing detects | The runbook now returns one directory at a time. A fix has to record, for each shard and worker, the directory that last caught up |
| A snapshot from before an abandonment sees a later commit, if clocks are skewed, the controllers have restarted and its coordinator is cut off | No node that the leader reaches knows the snapshot | Waiting for every coordinator would block an abandonment on a dead one. A snapshot would have to carry the abandonments that it follows |
| With one replica down, a follower that restarts across an outage of etcd does not restore the majority. Release 0.2 served | The leader cannot tell this from a restored etcd, an old disk and a deposed primary | Trusting the follower loses commits in `RestoredMetadata.EmptyReplicaDoesNotFollowADeposedPrimary` |
