# A replaced process and an uninformed replica lost commits after a restore of etcd

**Found by:** a reading of the code; reproduced by the model run that fixed it.

**Symptom:** Two workers were paused, a new process took the name of one, and it committed 20 rows with the third. Those
two, the controllers and the coordinators crashed, etcd was restored, and the paused workers resumed. A count gave 0.

**Cause:** Two processes of one name made two disjoint majorities, and only etcd had recorded which one is valid.

**Fix:** A process at another address, whose predecessor has not stopped cleanly, counts toward no majority of a shard
until all its other replicas have saved a map with it. Any majority with the old process then has a member that reveals
the restore. Distrusting every worker that has lost contact with the controllers was rejected: no shard could fail over
after an outage of etcd. A majority that resumes is [another bug](resumed-majority-after-restore.md).

**Cost:** If a worker crashes and returns at another address while a second replica is down, a running primary waits
until that one returns or is abandoned.

**Tests:** `test_replaced_worker_and_uninformed_replica_lose_commits` and
`LostMember.ReplacedProcessAndUninformedReplicaMissNoCommit`, with a mutation.
