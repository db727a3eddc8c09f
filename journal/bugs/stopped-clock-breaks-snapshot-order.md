# A snapshot whose coordinator's clock had stopped broke the order of commits

**Found by:** the list of known bugs.

**Symptom:** In the simulation, a hypervisor paused a coordinator between a snapshot's two rounds. The snapshot had a commit without one that had been acknowledged before it.

**Cause:** Only the coordinator's clock checked that the rounds had ended within the workers' acknowledgement delay.

**Fix:** `SnapshotResponse` has the worker's monotonic times. The longest time between the rounds on any worker, plus the longest round trip, bounds their duration wherever the coordinator pauses.
The longest time alone would miss a pause between two sends.

**Cost:** 18 bytes per response, and no message.

**Left open,** by reasoning and without a test: a worker whose clocks stop together with the coordinator's, after the other workers have answered. A third round would show that,
unless all of the snapshot's workers stop. Only delays that last until an explicit release need no clock, and a paused coordinator would then stall all commits. Neither was built.
The [timestamp quorum](../timestamp-quorum.md) has since replaced the rounds, and needs no clock.

**Tests:** `SnapshotOrder.HypervisorStopsTheClocksOfTheCoordinator`.
