# A schema change waits for all replicas

An abandonment of two workers loses the commits that the third lacks. If one of them was a rewrite, the shard lacked rows of any age. Releases 0.5 to 0.8
[kept the source and repeated the rewrite](retired-relations.md). That repair had nine methods and about 2,700 lines, caused 39 of the 359 latest bugs, and still had six open cases of
lost rows. It could not converge: a survivor that has missed an update and a type change [does not determine the row's value](retired-relations.md#what-no-replay-can-do).

| Option | Assessment |
|---|---|
| Extend the repair to `ATTACH`, `DETACH` and online rewrites | Each feature needs its own replay, and the impossible cases remain |
| Refuse DDL while a replica is behind | No migration during any outage. A replica can also fall behind during the commit |
| Record every schema change in etcd first | One etcd write per statement, and no DDL without a controller |
| Wait for all replicas, and have only the late ones recorded | Chosen. [The rules](../docs/internals/replication.md#schema-changes) |

The price is a refusal: if a worker misses DDL and both others lose their disks before it has caught up, the operator restores the archive or gives up those tables.
The repair had kept most rows in that case, and silently lost some.

## Decisions

- **The decision needs the barrier too.** Otherwise the survivor of the home shard can lack a decision that other shards have applied. So the home shard prepares like the others, its decision
  has no writes, and recovery waits as well. The same holds for an abort after a failover, because the former primary can have a `COMMIT` entry.
- **So does the second phase,** since a survivor with only the prepared writes needs the decision, which expires after 24 h. Waiting for it in the commit would record every worker that dies within
  100 ms after DDL. The rounds of expiry do it instead, every 45 minutes. A new primary does not know what a dead replica has, so a worker that dies before the next round can be recorded without need.
- **Only participants wait.** Asking every shard would make all DDL depend on all shards. The validation of a check [locks all shards of its table](bugs/validated-check-outlasts-lost-update.md) for that reason.
  That of a foreign key does not, since any lost commit can break a foreign key.
- **The record has a log index for each shard.** With a flag, a primary could rely on one that the controller is just clearing. With an index, each change raises it, and only the primary's report of that index clears it.
- **Lost tables are found by comparing versions, not stored.** An older copy of a directory has no list of names, and a list would also refuse a table for a lost `COMMENT`. Every statement that moves rows changes a
  version on the table's shards, so a table that agrees with the catalog is whole. It has its earlier rows if both have lost the change.
- **The first abandonment had cleared the outdated replicas,** so the second would not have known of an older copy. They now move into the record.
- **The record is only as durable as the map.** After a restore of etcd, the controller takes it from any node that has a later map. Only the lost workers can have had one, so every
  recovery of the metadata also gives each replica an unknown lag, until it has caught up with a serving primary. That lag counts only if fewer than half of the replicas remain, and workers
  do not see it: otherwise it would refuse the first abandonment, and block the forced takeover of two complete replicas.
- **A backup of etcd that has the survivor's last map causes no recovery.** That run equals one without the DDL, in which `abandon` must succeed.

## Cost

Median ms of a statement on a table with at most 100 rows, for development builds before (41dfabcb) and after, alternately. The cluster has 4 workers and 3 replicas on 4 cores of a host with a load of about 90, so the ranges of
three runs (two with 2,048 shards) are wide.

| Statement | Shards | Before | After | Before, one worker dead | After, one worker dead |
|---|---|---|---|---|---|
| `CREATE TABLE` | 32 | 4.7 to 5.7 | 6.8 to 7.1 | 5.2 to 7.0 | 16 to 23 |
| `create_distributed_table` | 32 | 6.2 to 7.2 | 7.5 to 9.7 | 6.1 to 7.6 | 29 to 31 |
| `ADD COLUMN` | 32 | 7.7 to 9.8 | 8.3 to 9.0 | 7.2 to 8.1 | 30 |
| A type change of the distribution column | 32 | 21 to 28 | 14 to 17 | 15 to 20 | 30 to 42 |
| `CREATE VIEW` | 32 | 3.3 to 5.6 | 4.0 to 5.3 | 3.1 to 3.6 | 19 to 20 |
| `ADD COLUMN` | 2,048 | 38 to 42 | 31 to 45 | 30 to 31 | 74 to 97 |
| A type change of the distribution column | 2,048 | 74 to 85 | 48 to 79 | 44 to 69 | 100 to 126 |

A healthy cluster pays one more log entry and the slower follower, 1 to 2 ms. A rewrite is faster, because it writes no manifest and no records. Beside a dead worker, each of the three waits of a commit is a write to etcd.
