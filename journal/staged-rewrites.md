# Rewrites and loads that exceed memory

## The problem

A transaction's writes stay in the lock table until it commits, at 400 bytes per row plus five times the
row's size. A rewrite was one `INSERT ... SELECT`, so 120 MB could not be distributed on workers of 256 MiB.
With 4 workers of 1 GiB, `pgbench -i -s 10` failed with 53200, and so did the restore of a dump of 165 MB, at
line 574,465 of 1.7 million.

## The first design: batch transactions

The same plan runs, but `StagingDispatcher` gives each chunk's request to a transaction of its own. The
scan stays in the client's transaction, so it sees that transaction's writes. The batches use version 0 of
the new relation id, which is what a shard reports for a relation that does not exist. No other plan can name
it, and no stored format changes. The client's transaction creates the relation after the last batch, so
older snapshots get 40001 as before. A table of one chunk is written by the client's transaction.

Cleanup must never drop a table that commits.

| Option | Assessment |
|---|---|
| Drop the ids that no catalog entry has | Races with the commit |
| Ask for the owner's transaction status | A committed owner can have rolled back to a savepoint, and statuses expire |
| A record that the owner deletes (chosen) | The row lock decides, and a savepoint restores the record |

Each batch also locks the record, so that a partitioned coordinator cannot write after the cleanup.
Coordinators look for records when they start and when another one dies, not periodically.

`COPY` into an empty table uses the same loader and replaces the relation. Doing that for every large input
would make parallel `COPY` statements into one table block each other and then fail with stale plans. So
unless the transaction has created the table, the input is spooled, and staged only after a 53200.

## What failed

- The simulation found several copies of the table on disk 150 s after the faults. The cleanup had run, but
  an idle worker never flushed the range deletion, for `DROP TABLE` either.
- The staged `COPY` got 53200 again at line 509. A rollback to a savepoint had kept its memory charge.

## Measurements

All are from one 32-core machine with a load average of 75 to 115. Rows have 120 bytes. These are single
runs in seconds, with 4 workers and 16 shards.

| `--memory-mib` | Rows | `CREATE TABLE AS` | Distribute | Primary key | `ALTER TYPE` | Highest RSS of a worker |
|---|---|---|---|---|---|---|
| 1024 | 1 million | 5.1 | 3.0 | 2.9 | 2.8 | |
| 1024 | 5 million | 22.8 | 15.6 | 12.4 | 19.9 | 684 MiB |
| 256 | 1 million | 6.4 | 4.0 | 3.6 | 4.1 | |
| 256 | 10 million | 133 | 98 | 85 | 87 | 222 MiB |

The last row is not linear: ten times the rows took 21 to 24 times as long. In one sample, compaction
threads used about one core of a worker and each event loop 12%, so compaction is the likely limit.

Tables that fit in memory, before and after, in milliseconds. These are medians of alternating runs: 15 for
100 rows, and 3 for 300,000. The `COPY` is into an empty table of an earlier transaction.

| Shards | Rows | `CREATE TABLE AS` | Distribute | Primary key | `COPY` |
|---|---|---|---|---|---|
| 16 | 100 | 8.8, 6.4 | 13.4, 14.6 | 15.5, 16.9 | 12.4, 12.6 |
| 2,048 | 100 | 7.6, 6.8 | 47.0, 41.5 | 61.2, 61.7 | 16.1, 19.4 |
| 16 | 300,000 | 1,548, 1,528 | 664, 761 | 498, 726 | 645, 694 |
| 2,048 | 300,000 | 1,636, 1,659 | 852, 1,316 | 611, 979 | 771, 892 |

Rewrites of medium size became 1.15 to 1.6 times slower. Each batch commits on every shard, and the statement
now waits until the rows are applied, which used to follow its acknowledgment.

## Writes to a table that has rows

Replacing the relation would give DML the locks of DDL, so those writes [spill](spilled-transactions.md) instead.
That also made the second attempt of a `COPY` after 53200 unnecessary, and it was removed.

## The second design: loads without locks

Batch transactions paid for a row lock, a read and a two-phase commit of rows that nobody else can see, and
they could not serve index builds, whose rows a worker produces itself. Now the client's transaction creates the
relation first, and its primaries append the rows as `LOAD` entries.

- The lock on the new relation fences late writes, and each shard knows the owner of its unpublished rows. So
  the staging record, its cleanup and `BatchWriter` were deleted.
- Uniqueness needs no read while a 32-bit hash of each key fits in a quarter of the memory pool. After an
  eviction, keys above the greatest evicted one still need none. Writing blindly and counting afterwards was
  rejected, because `COPY` must name the line of a duplicate.
- Under `REPEATABLE READ` the rows get the transaction's snapshot as their timestamp, which removed that exception.
- The price: the transaction is open on every target shard, so a move of any of them waits for it or aborts it.

`bench/run maintenance/operations` on an idle machine: 16 cores, 4 workers, 3 replicas, 2,048 shards, without
link-time optimization. These are the lowest, median and highest of 3 runs, in seconds.

| 300,000 orders | Batch transactions | Loads |
|---|---|---|
| `TRUNCATE` and `COPY` | 0.66, 0.69, 0.72 | 0.52, 0.53, 0.67 |
| Local index | 0.12, 0.13, 0.15 | 0.08, 0.09, 0.14 |
| Global unique index | 0.52, 0.58, 0.62 | 0.17, 0.18, 0.20 |
| `ALTER TYPE ... USING` | 0.34, 0.34, 0.39 | 0.21, 0.27, 0.31 |
| `CREATE TABLE AS` | 1.01, 1.04, 1.05 | 0.65, 0.67, 0.75 |
| `create_distributed_table` | 0.39, 0.42, 0.42 | 0.38, 0.39, 0.48 |

| 5 million orders | Loads | PostgreSQL 15, no replicas |
|---|---|---|
| Local index | 0.62, 0.84, 1.52 | 1.21, 1.41, 1.42 |
| Global unique index | 2.48, 2.60, 3.11 | 1.29, 1.32, 1.44 |
| `TRUNCATE` and `COPY` | 6.41, 7.39, 7.51 | |
| `COPY` into an existing table, which spills | 10.59, 10.76, 13.03 | 13.86 (one run) |

The first `COPY` is bound by its coordinator thread, at 1.4 µs per row; the workers' loops use 3.8 µs in all.
The profile is flat, so the target of 816,000 rows/s needs parsing on a second thread, which was not built.

### Beyond memory

Two workers of 256 MiB without replicas, 64 shards and rows of 400 bytes that compress very well. These are single
runs in seconds at a load average of 50 to 105, so they show that the statements finish, and little more.

| Rows | `COPY` | Local index | Global unique | `REINDEX` | Foreign key |
|---|---|---|---|---|---|
| 1.3 million | 5 | 4 | 6 | 8 | 14 |
| 13 million | 214 | 46 | 195 | 123 | 196 |

No node exceeded 235 MiB. `COPY` and the unique index are not linear. The likely causes are compaction, and one read for each key once the
hashes have been evicted. Sorting the entries externally and ingesting files would avoid both.

The foreign key first took 45 s for 1.3 million rows. Its anti-join looked up every row once the referenced
keys exceeded the memory. Such a join now counts its right input each time the left one doubles, and switches
to partitioning when that is cheaper.

### The mix beside a load

The mix ran at 25,000 transactions/s while one statement was repeated on 1.5 million orders, with its untimed
`DROP` or `CREATE`. These are the p99s of single runs of 5 s, in ms. Alone, the mix had 3 to 22 ms.

| Variant | `TRUNCATE`, `COPY` | Local | Global | Rewrite | Concurrent distribution |
|---|---|---|---|---|---|
| Background queue only | 113 | 251 | 221 | 2,089 | 215 |
| A pause of 3 slices after each | 72 | 194 | 91 | 313 | 39 |
| Chunks of 1 MiB, 128 KiB unapplied | 139 | 188 | 619 | 320 | 32 |
| Both | 82 | 83 | 11 | 360 | 75 |

The target of twice the p99 is far away. The runs averaged 14 busy cores, setup and clients included, so the
servers' 16 cores were probably saturated: followers apply a load in the foreground, and flushes add as much again.
The pause was kept, but only while other transactions arrive at the loop; that condition was not measured. An
ordinary `COPY` has no pause, and gave 713 to 852 ms. A rate that adapts to the loops' queueing delay is the next step.
