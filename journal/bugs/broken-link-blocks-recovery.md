# One broken link prevented failovers and replacements

**Found by:** an independent model run that reviewed the fix for [broken links](undetected-worker-faults.md).

**Symptom:** While one of two coordinators could not reach a worker, another worker with a hung disk kept its
primaries, and the replicas of a dead worker were not recreated.

**Cause:** The healthy worker counted toward the limit of suspected workers, and after 10 s accepted no replicas.

**Fix:** The report of one of several coordinators causes an unconfirmed suspicion. It expires if confirmed ones reach
the limit, or if a move needs the worker. That worker accepts replicas, and its own reports count.

**Cost:** During such a second fault or move, primaries can return to the worker, and the coordinator cannot use them.

**Tests:** `Failover.HungDiskHasPriorityOverABrokenLink` and `Failover.WorkerWithABrokenLinkAcceptsReplicas`.
