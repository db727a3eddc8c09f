# A restarted source waited for its move's dead target

**Found by:** an independent model run that tested the operator's tools.

**Symptom:** With one replica, a move's target died while the membership was joint, and the source restarted. The shard stayed unavailable after the rollback (MOVE-4).

**Cause:** The source's takeover needed the target's vote. The source is in every joint quorum, but its log did not show whether the target had led and then continued
alone. The placement cannot prove that, because etcd can have been restored.

**Fix:** A target that takes over replaces the joint pair with its union, which has the same quorum. A joint pair thus shows that only the source has led. A current
source whose placement has rolled back then takes over alone. Without the first rule, the second one lost a commit in the simulation of a restored etcd.

**Left open:** The source still needs the target if the target has taken over, or if the source is not current, as after a reboot. The target can then have commits that the
source lacks. Abandoning the target ends the wait.

**Cost:** No format changes. A joint pair that a target of 0.7 has written lacks that evidence, which matters only if etcd is also restored to a time during that move.

**Tests:** `SingleReplicaMove.RestartedSourceServesWithoutTheTarget`, `SingleReplicaCutover` and `RandomFaults.KeepsThemWhileTheOnlyReplicaMoves`.
