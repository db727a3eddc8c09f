# Moves, rebalancing and replacement in the controller

## One kind of move

A manual move, a rebalance, a drain and a replacement all record the same thing: a shard's old and
new replica lists. The controller appends the added workers to the placement, waits until they are
members, transfers the primary, and then installs the new list. A rollback is the same machine with
the old list as its goal.

The first sketch had one source and one target per move. Growing from 4 to 8 workers needs 1.5 copies
per shard, so a shard would have needed a queue of dependent moves. With lists, a shard has at most
one unfinished move, which also bounds the state in etcd.

Every step is a function of the durable state and the latest heartbeats. No step has a timer or a
callback of its own, so a new leader has nothing to resume. A client repeats one request with a
random token until the recorded operation has finished. Polling the moves instead would have lost
failures: a rebalance finishes more moves than the history keeps.

Drains and replacements are not planned once. The worker's flag or silence is the goal, and each tick
plans a move for every shard that needs one and has none. A failed move is thereby retried on another
target.

## Outdated metadata

An empty etcd used to be answered by computing the original placement again. Once a shard has moved
off all its original workers, those have deleted it, and replicas that are all empty start a new
shard, which hides the real one. With the protection removed, the simulated table stays unreadable.

| Option | Why not |
|---|---|
| Workers report the replicas that they store | A worker that has deleted a shard reports nothing, which is also what a new shard looks like. Replicas are only recovered after the first map |
| A flag "has been served" per shard in etcd | It is as outdated as the rest |
| The controller compares map versions when a worker registers | After one recovery its version is above that of every late worker |

Workers now save the whole map before they use it, and each shard carries the version at which its
replicas last changed. A worker refuses a map with an older placement than it has saved and sends its
own, from which the controller takes the newer shards. A replica deletes its data only after its
worker has saved a map without it, so the workers of a stale placement are exactly those that know
better. The cost is one write and sync of the map, instead of one sector, per map change.

Not covered: etcd loses data, a worker of the stale placement loses its disk too, and the controller
is cut off from that placement's other workers while the first one reaches them.

## The balancer

It sweeps over the shards and makes the best single change for each, judged by the squared distance of
the workers from a band of 3% around the mean in six dimensions. One combined weight per shard would
let a worker trade many bytes for little load. The band makes a second run a no-op and keeps noise in
the rates from causing moves.

Event loops own ranges of shard ids, so a sweep in id order would put all moved shards on the first
loops of a new worker. The sweep follows multiples of the golden ratio instead, after the hot shards.

For 4 to 8 workers and 2,048 shards it plans 2,974 copies; an exactly even result needs 3,072. For 40
to 41 workers it plans 160 where 150 is the even share.

## Moves stalled all writes

The first rebalance under load was balanced and exact, but throughput fell from 3,433 to 448
transactions/s while it ran. The suspect was the cost of map changes on the nodes. The profile showed
70% of all CPU time in RocksDB compactions, and idle coordinators: every finished copy and every
deletion flushed the store, each flush is a level-0 file, and client writes pause at 36 of them.

Those flushes are now at least 500 ms apart per loop, so that they share files, and they wait for up
to 5 s while there are 8 level-0 files. The same run then went from 3,687 to 3,061 transactions/s,
and took 22 s instead of 17 s. Both runs shared 32 cores with a load average near 70.

## Growing from 4 to 8 workers

`bench/run moves/rebalance --load-seconds 90`: the default data size, 2,048 shards, 2 loops per node, and 64
clients in a closed loop. All nodes shared one disk, and 32 cores with other work at a load average of
29 to 36. The deviation is that of the worst worker in the worst of the six dimensions, 20 s after the
rebalance. No run had a client error, and every audit was exact.

| Run | Copies | Duration | Deviation | Transactions/s before | during | after |
|---|---|---|---|---|---|---|
| 1 | 2,979 | 26 s | 3.8% | 16,150 | 6,675 | 8,488 |
| 2 | 2,987 | 26 s | 3.5% | 11,965 | 8,637 | 14,385 |
| 3 | 2,993 | 34 s | 3.9% | 15,836 | 3,486 | 9,950 |

The balance meets its target of 10%. The throughput is too noisy for a ratio, but it was lower during
the rebalance in every run. The remaining cause has not been profiled. Candidates are the compactions,
the sync of the map on every change, and up to 32 moves per worker, whose cutovers overlap.

## What the tests found

- A delayed append marked a caught-up replica as lagging. On an idle shard nothing cleared the mark,
  so failback would have waited forever (1 of the first 200 seeds).
- A worker that crashed during a copy deleted the partial data at its start, but only in the write
  buffer. Without shards it never flushed (1 of the next 1,000 seeds).
- A protobuf map field in a response made the simulation's trace differ between runs.
- `cluster start` waited for every node to have the latest map, and took up to 15 s under continuous
  moves. Readiness now ignores changes that moves make.

After these fixes, seeds 2,000 to 5,999 and 20,000 to 24,999 of
`RandomFaults.KeepEveryPromiseWhileShardsMove` passed; the first range ran before the flushes were
spaced out. Two runs of `faults.runner --moves`, one with partitions, had no violation in 23 faults.

## Spacing the flushes

A profile of a rebalance had 19% of its samples in compactions. Every copy and deletion asks for a flush,
and compacting a flush can rewrite all of a loop's data. Shared flushes are now spaced so that this
rewrites at most 10 MB/s, up to 8 s apart. Compactions fell to 3.9% of the samples. The cost is time:
growing from 4 to 8 workers takes 72 s instead of 30, and ended within 5.7% of the mean.
