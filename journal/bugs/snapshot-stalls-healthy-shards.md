# A snapshot beside an unreachable worker stalled commits on healthy shards

Found by an independent model run that tested the core.

**Symptom.** While a coordinator could not reach a worker that did not fail over, each of its REPEATABLE READ transactions delayed other clients' commits on healthy shards by 1.26 s.

**Cause.** After a slow first attempt, `agree_on_snapshot` asked for all clocks, including those that it had just missed. That second slow attempt raised the acknowledgement delay of the third to its maximum.

**Fix.** It does not ask for all clocks after it has missed a shard, and a failed request for them does not count toward the delay.

**Cost.** None. The first attempt still waits for the unreachable worker.

**Tests.** `UnreachableWorkerCausesNoLongAcknowledgementDelay` in tests/simulation/cluster/snapshot_race_test.cpp.
