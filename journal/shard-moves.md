# Shard moves on the workers

## Problem

Replication could already add a learner, copy a shard and appoint another primary. That is safe, but
it is a failover: open transactions and running reads fail. The copy was also unfit for a hot shard.
It took one chunk per round trip, put every row through the write buffer, copied the shard's part of
that buffer on the event loop, and lost the log for its receiver once the loop's 128 to 256 MiB were
used. The target was 4.4 GB at 8,000 writes/s with no client error and pauses under 100 ms.

## Cutover

Sending open transactions to the new primary would need no drain, but locks, waiters and suspended
statements would all need a wire format. It was not built. Holding refused requests on the worker
was rejected too: an abort could overtake a held request and leave a transaction behind. So workers
refuse at once, and coordinators poll from 1 ms, 25% longer each time and from 1 ms again after each
new map.

Refusals broke an assumption. The coordinator resent a request only if it was the transaction's first
on all of its shards, which pipelined insert chunks are not. It now takes a refused request out of
the shard's count when the refusal arrives. Its count never drops below the accepted number, so
equal counts still prove that nothing was lost. This opened a hole: with both halves of a two-shard
autocommit insert refused, the first half to be resent looked like the whole transaction and could
commit alone. A mutation test now covers that.

A wrong guess: the age of the oldest transaction decides whether a drain is worth trying, and it
first included lock waits. With 500 clients on one row every holder looked too old, and the move
did not finish in its 2 s. The age now starts when the first request gets its lock.

The new primary used to assume that any earlier commit could have updated a primary key, so every
statement with an older snapshot that met a changed row got 40001. Write sets now carry one bit for
that.

## Scans

A scan that has returned rows cannot be sent again, and a partial aggregate has no position to
resume from. Delaying the old copy's deletion was the simplest alternative, but an idle cursor would
then block the shard's return to that worker. Instead the scan continues on a snapshot of the store.

The first test of this passed with the snapshot removed. It moved every shard away and back, so the
scan found its rows again. The first test of the drain passed without the drain too, because its
transactions ended during the appointment anyway. Both were found by mutation, and replaced.

## Catch-up

Keeping the backlog in the target's log would only move the memory: unapplied entries are in memory
there too. Reading it back from the shared log needs an index by shard, and was not built. So the
backlog has a memory limit, and writers are slowed to fit it.

The first throttle never acted on a real slow link. It tracked only followers with a lease, and at
3 MiB/s the 8 MiB in flight take longer than a lease lasts. After 130 s the lag was 370,000 entries
and growing. The model test had missed that, since it has no leases. With the fix, a 25 MB shard
moved in 72 s and a 50 MB shard in 117 s, at about 5,200 of the offered 8,000 writes/s.

Most of that time is the backlog that builds up during the copy, of which a quarter of the target's
speed is left to drain. A lower fraction would finish sooner and slow writers more.

### A target that stayed backlogged

At 90,000 autocommit updates per second of one row, a simulated move missed its limit of 2 s: the target
acknowledged everything at once and kept reporting a backlog. The test had been changed to `FOR UPDATE`,
which hid that; both workloads are now tests. Slowing the writers for a backlog (7725e86) ended the
stall, but too slowly. There were two more causes. A follower that found its store overloaded tried
again only at the next tick, 100 ms later. And the entries that it then applied became a long chain of
write buffers, each with its own commit. The first guess, that the retry alone would do, was wrong.

| Change | Move, in simulated ms |
|---|---|
| Neither | 4,801 |
| Retry after 1 ms | 2,600 |
| No new buffer during an overload | 3,801 |
| Both | 800 |

The second change is kept in a bounded form, buffers of four times the size, because an unbounded batch
has an unbounded commit time. It matters most in the simulation, where this target's buffers have 4 KiB;
neither change was measured on real disks.

## Copy and cleanup

The row-by-row import was not measured at full size. With table files, 4.56 GB moved in 26.6 s in
the best run, against the 22 s that the rate limit allows. RocksDB put the files into level 5 rather
than the last level, and rewrote them once.

| Change | Before | After |
|---|---|---|
| An upper bound on the loop's scan cursor: scan of an empty table after a drop on 2,048 shards | 2,081 µs | 2.6 µs |
| Removing files unread, then compacting the rest: old copy of 2.3 GB, 1 s after the move | not measured | 1 to 453 MiB left |

`DeleteFilesInRange` runs before the range tombstone is written, once the replica is durably marked
invalid. After the tombstone, it could remove a file that holds only the tombstone.

## The main job

A move forces a flush on the target, and another on the old primary. Each flush is a level 0
file that spans all shards, and every fourth one makes RocksDB rewrite its base level. With 1.5 to 2
moves per second, the ratio of throughput with moves to that without was:

| Variant | Machine 1 | Machine 2 |
|---|---|---|
| One flush for the import and one for the deletion | 101%, 84%, 68% | |
| A small deletion waits up to 5 s to share a flush | 82%, 80%, 92%, 85%, 88% | 90%, 94%, 84%, 71% |
| The same, compacting at 12 files instead of 4 | 78%, 100%, 84% | 85%, 92%, 93%, 115% |

Neither change shows a gain above the noise, and the target of 90% was missed. Neither was kept:
`ShardCopier::flush_store` now spaces out both kinds of flush, which was not measured here.

These are 8-core virtual machines with the whole cluster and the load on one disk, so the mix is
bound by commit latency on its hottest row. One more machine had 50% steal time and was discarded.
On the development machine, at a load average of 60, the ratios were 83% to 126% and say nothing.

### On an idle machine

The next suspects were the map changes: each makes every loop visit all of its replicas, and every
worker sync its map file. Neither is among the 40 largest symbols of a profile, which does not show
time spent waiting for the disk. The CPU time by thread, on a busy machine, shows compactions:

| CPU seconds per run, 3 runs each | Without moves | With 19 to 21 moves |
|---|---|---|
| RocksDB compactions | 0.4 to 0.7 | 7.7 to 12.1 |
| Workers' event loops | 26 to 49 | 25 to 50 |
| etcd and controllers | 1.6 to 1.8 | 2.3 to 2.7 |

A typical compaction merged 2 to 10 MB of level 0 into 60 to 80 MB of the base level, with a write
amplification of 8 to 47. So compacting at 12 files was tried again, on an idle 32-core machine with
the cluster on 16 cores and 10 s per run:

| Level 0 files per compaction | Throughput with moves | Median |
|---|---|---|
| 4 | 94%, 89%, 97%, 91%, 96%, 99%, 83% | 94% |
| 12 | 94%, 97%, 96%, 101%, 92%, 90%, 95% | 95% |

Both meet the target, and the difference is within the noise. With 12 files the write amplification
fell to 7 or 8, but the compactions still took 8.9 to 11.7 s, in runs with more transactions. Reads
would search more files at all times, so the limit stays at 4. The rise from 85% cannot be attributed:
both the machine and the spacing of the flushes changed.

An earlier series with 4 files gave 129%, 93%, 93% and 80%. Its first baseline ran directly after the
load, whose compactions were 16 s of CPU time in the same run of the profile. The benchmark now
discards one run.

One run of `bench/run moves/rebalance --load-seconds 90` on those 16 cores made 2,048 moves in 32 s. It had
22,046 transactions/s before, 9,618 during and 18,971 after, so other work on the machine was not the
cause of that loss. It was not profiled, and fewer concurrent moves were not tried.

## Catch-up on real machines

The machines have 8 cores and a round trip of 4 ms, and copy 50 to 75 MB/s.

**A slow disk did not converge.** With the target's disk capped at 2 MiB/s, the lag was still about
220,000 entries after 8 minutes. The writers' limit followed the target's latest speed, and a target accepts
entries in bursts. The limit now also uses its average speed. The move then finished in 203 s, at 1,870
writes/s, with a longest pause of 354 ms.

**Ten moves of 4.5 GB.** The first run had 5,300 to 12,900 writes/s and pauses of 52 to 517 ms. Letting
delayed writers resume one at a time brought the pauses to 55 to 134 ms, 2 of 10 above the target of 100.
That run had only 1,230 to 3,620 writes/s, because one loop could use only its share of the worker's
catch-up memory. 5f6b7fc shares that memory; I did not repeat the run on these machines.
