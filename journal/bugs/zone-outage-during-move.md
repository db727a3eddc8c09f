# One zone's outage during a move stopped the shard

**Found by:** an independent model run that tested replication and placement.

**Symptom:** The source and the target of a move, which were in one zone, died. The shard gave 40001 until that zone returned, although two of its three replicas ran.

**Cause:** The target was added before the source was removed, so the log had four members and needed three.

**Fix:** [Joint memberships](../joint-membership.md). If the target and a follower die, the move also rolls back at once, so that the primary can return to the
old members before it is replaced. `admin wait` waits for a dead target.

**Left open:** The primary is a replica that stays, and dies together with the target. The new placement does not survive that, and a successor cannot know whether it was already in force.

**Cost:** Log format 3 and replication protocol 5. A move of several replicas promotes them together, when the last one has caught up.

**Tests:** `MoveScenario.SurvivesTheLossOfSourceAndTarget`, `MoveScenario.RollsBackAtOnceWithoutTheTargetAndAFollower` and `RandomFaults.KeepsThemInJointMemberships`.
