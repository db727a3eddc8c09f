# Comparing replicas

Nothing compared a follower's rows with its primary's, so a difference in how they apply the log would have
shown only after a failover. These options were compared by reasoning; only the last was built.

| Option | Assessment |
|---|---|
| A checksum entry in the log, as in CockroachDB | Exact, but it adds a stored entry kind, and each check would write to 2,048 logs. |
| Wait for the primary's applied index, then compare | It must also wait for prepared transactions and unmerged increments below the snapshot. Each new kind of deferred write would need another condition. |
| **Compare at one snapshot, and repeat until equal** | Only reads. The rows at a snapshot are final, so healthy replicas converge. A replica that lags by more than 10 s is reported as different. |

The checksum reads a shard snapshot instead of the row cache. A cached "absent" from a replica that is being
copied would outlive the import, which bypasses the cache.

The simulation's model test now runs this comparison after the faults of every seed.
