# What a move costs

A move of a shard below 1 MB took a second and cost 1 to 2 core-seconds, and adding a fifth worker took
154 s at a p99 of 8 s. Each copy and each deletion flushed the write buffer of its event loop, and four
flushes make RocksDB rewrite the loop's data. Spacing the flushes (rebalancing.md) had only traded CPU
time for duration.

## Durability through the log

| Option | Result |
|---|---|
| Flush only the moved shard's part of the buffer | Not built. It still adds a level-0 file per move, and breaks the rule that a crash keeps a prefix of the writes |
| Log each chunk, and replay all records in order | Not built. Large copies write table files directly, so replaying an earlier deletion would erase a later copy |
| One record that replaces the replica's whole state | Chosen. Recovery takes the last one, so no order can go wrong |

The record holds a checkpoint, the chunks that went through the write buffer, and whether the stored rows
are to be deleted first. A record that marks the data as missing is synced before any row changes.
Writing table files still needs a flush in two cases that the old, unconditional one had covered: a
buffered deletion of the same shard would erase them later, and a new store has no format version yet.

The source used to flush whenever a shard had 2 MiB buffered, because copying that blocked its loop. A
shard's writes are an immutable list, so the thread that reads the chunks now copies them.

The first version flushed a deletion only if it outweighed the rest of the buffer. The simulation's check
for orphaned data failed, since an idle worker then kept the rows forever. An idle loop now flushes too,
and a busy one after five minutes.

`CopyDurability.*` loses power after each kind of record, with one replica per shard, and six mutations
show that the tests notice a missing protection. On five virtual machines, 1,499 move requests for random shards
and workers completed in 75 s, under 5,000 transactions/s. Two workers lost power once, and all five together
three times. The audit was exact and every acknowledged order was stored.

## Steps and map syncs

About eight steps of a move waited for a tick of 100 ms or a heartbeat. They now follow the
acknowledgement or the report that makes them due, and the ticks remain as the retry.

Every worker synced every map version, five times per move. A worker now syncs a version only if it changes a
node, or the epoch or replicas of one of its shards. It also syncs when it has skipped a version, in which
a primary can have given it a replica.

## Handover

A stopping worker only sets a flag in its heartbeats. The controller stores nothing, so a new leader or a
restarted process needs no cleanup. The controller also decides when the worker may exit, because only it knows
whether the other replicas have caught up, and whether they are stopping too.

## Measurements

On four virtual machines with 6 cores, near the limit of their network at 20,000 transactions/s, one run
each: p99 was 50 to 79 ms without an event, and 59 to 62 ms with four moves per second. A worker exited
3.2 s after SIGTERM, and the slowest transaction through its stop and return took 219 ms. A fifth worker
took 24 s for 1,218 moves, during which the 200 connections of one of two generators fell behind, to a
p99 of 412 ms; the other had 51 ms. No transaction was retried or failed.

## First figures on a quiet machine

One short run of `latency_events.py` on 16 cores at b14a182, without an earlier build beside it.

| Event | Offered transactions/s | p99, ms | Slowest, ms |
|---|---|---|---|
| None | 61,186 | 12.7 | 40 |
| Five moves per second | 61,186 | 13.7 | 42 |
| SIGTERM | 61,186 | 696 | 740 |
| A worker rejoins | 61,186 | 61 | 110 |
| A fifth worker, rebalanced in 16 s | 40,000 | 37 | 127 |

## A large shard on separate machines

`shard_move.py --scenarios hot-shard --clients 128` moved a shard of 4.5 GB three times between 5 workers of 4 cores, at least 2 ms apart,
under 8,000 offered writes/s. No client got an error, and the counts, sums and digests were exact.

| Move | Duration, s | Writes/s | p99, ms | Longest pause, ms |
|---|---|---|---|---|
| 1 | 51 | 8,004 | 24 | 104 |
| 2 | 60 | 7,064 | 33 | 89 |
| 3 | 49 | 8,537 | 23 | 57 |

Two single writes took 6.4 and 3.8 s and ended together. The first began after the load and 2 s before the first move. A later reproduction [waited for the last commit of the load](bugs/writes-wait-for-throttled-commit.md).
