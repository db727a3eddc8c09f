# The CPU time and written bytes of bulk operations

## The problem

The targets are 1.5 times the CPU time of one PostgreSQL node and 3 written bytes per byte for a load, and 4 times for a concurrent
index build. Both are **missed**, and loads still pass through the log and the write buffers of every replica.

`bench/run maintenance/bulk_costs` has 3 workers of 1 GiB, 3 replicas and 2,048 shards. An order has about 225 bytes of text. All figures
are single runs on 4 shared cores. CPU times doubled with the machine's load, so only runs of the same minutes compare.
Written bytes vary by a fifth with the timing of compactions.

| 2 million orders, before these changes | CPU s | MB written | PostgreSQL 15 |
|---|---|---|---|
| `INSERT ... SELECT` in batches of 50,000 | 36 | 3,699 | 9.3; 2,151 |
| One `COPY`, which spills | 70 | 6,245 | 5.6; 1,244 |
| `TRUNCATE` and `COPY` | 26 | 2,646 | 4.7; 1,240 |
| `CREATE INDEX CONCURRENTLY` | 13 | 508 | 1.9; 119 |

In the first case, compactions took 38% of the CPU time, the workers' loops 30%, the coordinator 13%, flushes 11% and log writes 3%. During
the merge of a spill, compactions took 66%.

## Why sorted files were not built

Keys start with the shard, so a file with several shards overlaps all other data, and is compacted like a flush. Only a file per
shard and relation reaches the last level directly. Here that file would have 90 KB. Building files once for all replicas would
save two thirds of the flushes, or 7%.

Such files do pay once a shard receives many megabytes. They need sorted runs on the primary's disk, with the uniqueness check in their merge,
a transfer that is durable on a majority before the vote, and a source for replicas that replay the entry later. [ingestion](ingestion.md) continues from here.

## Changes

| Change | Case | Before: CPU s; MB | After |
|---|---|---|---|
| The backfill of a non-unique local index takes no row locks | 6 million rows | 114; 3,558, in 25 s | 91; 2,856, in 13 s |
| Compactions wait for 16 files per loop instead of 4 while bulk writes continue | `TRUNCATE` and `COPY`, 6 million | 181; 12,929 | 151; 10,856 |
| | `COPY`, 2 million | 101; 7,383 | 77; 6,099 |
| | Batches, 2 million | 83; 2,561 | 49; 2,554 |
| LZ4 for the log entries of loads and spills | `COPY`, 2 million | 82; 6,163 | 83; 4,491 |
| | `TRUNCATE` and `COPY`, 2 million | 65; 3,651 | 43; 1,975 |
| Rejected: the compaction of dropped ranges waits too | `COPY`, 2 million | 77; 6,099 | 84; 6,432 |

The rejected change also delayed the space of a table that is dropped directly after its load.

Locks were a wrong guess for the cost of the index build. Its 127 MB per replica lie between the shards' rows, so moving them to the
last level rewrote all 650 MB. The build cannot write its entries at the scan's snapshot, because reads require a key's versions to be
written in order. So it uses a new timestamp, after an in-memory test for deletions.

A write buffer counts as bulk if its versions share their timestamps in runs of more than four, which followers see too. The mix's
latency beside deferred compactions was not measured.

An entry that shrinks more than eightfold stays uncompressed, because checkpoints bound the time of a restart by the log's size.
