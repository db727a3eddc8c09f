# A drain onto a nearly full disk never ended

**Found by:** an independent model run that tested the operator's tools.

**Symptom:** A drain was accepted although its shard did not fit. The copy filled the target, whose other shards gave 53100, rolled back and started again without end (MOVE-3).

**Cause:** The controller subtracted the shard's size from the target's free space once. The target's compaction reserve grows by that size too.

**Fix:** `compute_free_space`, which all kinds of moves use, also subtracts that growth, until the worker's replicas take 4 GiB.

**Cost:** The estimate is an upper bound. A worker with a small memory budget reaches its largest reserve earlier, and `tessera_move_shard` can lack the sizes of the
target's replicas. A copy that would just fit can therefore be refused. A move that fails because of other growth of the target is still planned again at once.

**Tests:** `MoveScenario.RefusesATargetWhoseCompactionsWouldNeedTheSpaceOfTheCopy`.
