# Failbacks and moves found no moment to drain (K34, K35)

**Found by:** an independent model run of the [fault suite](../fault-suite.md).

**Symptom:** Beside the side workload, primaries did not return within 32.5 s, and moves did not restore the placement within 120 s.

**Cause:**

- A drain lasted at most 400 ms, and only after 20 s. Five times as long followed without any attempt.
- A drain refused the commit of a session whose advisory lock it was waiting for, because that commit is a new transaction on the lock's shard.
- Two drains each refused a transaction that the other one was waiting for.
- A target that had caught up still limited the log to a fifth of the backlog's memory per second, which is 1.6 MiB/s with
  `--memory-mib 256`. That prolonged the bulk updates that the drain was waiting for.

**Fix:** The timeout grows to 1.4 s in 7 s, and attempts of 30 ms continue between the long ones. A drain admits the transactions
that are older than itself, and those of sessions with a lock on its shard. Staggered drains of several shards therefore no longer
pause one transaction in turn. Memory limits the writers only during a copy, and a failback never delays them.

**Cost:** Beside long transactions, a shard that is due to move pauses its writers for up to 1.4 s instead of 400 ms, and for about a third of the time instead of a sixth.

Longer transactions [migrate with the shard](open-transactions-prevent-failback.md).

**Tests:** `CatchUpTracker.DoesNotLimitWritersByMemoryForACaughtUpTarget`, `Cutover.FailbackSucceedsBesideOverlappingTransactionsOfOneSecond`, `Cutover.DrainAdmitsTheCommitOfASessionThatHoldsALock` and
`Cutover.DrainsOfTwoShardsDoNotWaitForEachOther`.
