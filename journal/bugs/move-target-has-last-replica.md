# The controller ignored that a move's target had the last replica

**Found by:** an independent model run that tested the operator's tools, as a lead. The simulation reproduced it.

**Symptom:** With one replica, the source of a move died for good after the copy. `abandon` refused with "has the last replica", so the shard stayed unavailable. If the source
returned with an empty disk while the target was down, the rollback removed the target from the placement, and the shard stayed unavailable after the target had returned.

**Cause:** The abandonment and the rollback assumed that the old replicas have the shard's data.

**Fix:** A running target with a complete copy counts as a replica. A move whose old replicas are all abandoned completes, also from a rollback. A dead target stays in the
placement while all old replicas are empty or abandoned.

**Cost:** Abandoning the source before the target has become a member loses the commits that the target has not received.

**Tests:** `CompletesAfterTheSourceIsAbandoned`, `EndsItsRollbackAfterTheSourceIsAbandoned` and `KeepsADeadTargetWhileTheSourceIsEmpty` in `SingleReplicaMove`.
