# A feed inverted two commits if a worker and a coordinator both missed an announcement

**Found by:** a model run that fixed change feeds, by reading the design.

**Symptom:** A coordinator was cut off from one worker and another coordinator. A transaction through those two began after
its commit was acknowledged, but got a lower timestamp, because that worker's wall clock was behind.

**Cause:** The commit stopped waiting once its calls had failed. It also ignored coordinators that the controller considered dead,
which can still serve clients.

**Fix:** Each response to an announcement has the node's wall clock. If neither all workers nor all coordinators have confirmed,
the commit waits until the missing workers' clocks have passed its timestamp ([design](../change-stream.md#commit-order)).

**Cost:** While a slot exists and both a worker and a coordinator are unreachable, a commit waits for that worker's clock skew plus 20 ms,
or until the controller declares the worker dead. Without a measurement of its clock, the wait is at most 5 s.

**Tests:** `ChangeStream/ClockStep.CommitWaitsForTheClockOfAWorkerThatIsCutOffWithACoordinator`.
