# Reference tables

## Problem

Citus copies a reference table to every worker. Here the unit of replication and of moves is the
shard, so the equivalent is a copy on each of 2,048 shards.

## Measurements

3 workers, 2,048 shards, one shared machine, three runs each. The copies were modelled by a
distributed table with three rows for each shard on average.

| Update of one row | Time |
|---|---|
| One copy | 0.4 to 1.3 ms |
| A copy on each shard | 19 to 25 ms |

| Aggregate of 2 million rows joined with 1,000 | Time |
|---|---|
| Without the join | 45 ms |
| Join on the coordinator | 255 to 297 ms |
| Broadcast | 113 to 151 ms |
| 100,000 rows: the broadcast is abandoned | 392 to 492 ms |

Copies would also need every shard to be available for a write, and a `KEY SHARE` lock of a foreign
key would have to choose a copy. One copy needs no new storage code, and has the statement's
snapshot for free.

## Decisions

- **Only where workers reduce the result.** Otherwise every joined row goes to the coordinator
  anyway, and its lookups read only the keys that occur.
- **A second plan instead of statistics.** The size is unknown when planning. The statement is bound
  and planned twice, and broadcasts are read before anything with side effects, so the execution
  can switch plans. The limit of 1 MiB is a guess for clusters with hundreds of event loops.
- **No cache on workers.** It would save the transfer, and the one hop that a join by key costs
  (0.65 ms against 0.11 ms without the join). But a worker cannot know that its copy is current
  without asking the primary, or writes must wait for leases on all workers. Not built.
