# Rewrites and loads that exceed memory

## The problem

A transaction's writes stay in the lock table until it commits, at 400 bytes per row plus five times the
row's size. A rewrite was one `INSERT ... SELECT`, so 120 MB could not be distributed on workers of 256 MiB.
With 4 workers of 1 GiB, `pgbench -i -s 10` failed with 53200, and so did the restore of a dump of 165 MB, at
line 574,465 of 1.7 million.

## The design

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

## Not built: writes to a table that has rows

`UPDATE`, `DELETE`, `INSERT ... SELECT` and `CREATE INDEX` still have to fit in memory. Replacing the relation
would give DML the locks of DDL. The design for it, none of which exists:

1. Past a threshold, a participant logs its buffered writes as versions of a private relation id, and frees
   their lock entries. Being ordinary rows, they are replicated and travel with a shard's copy.
2. It keeps the key range and a bloom filter of each such run. A writer that matches them looks the key up, and
   waits for the owner if it is there.
3. The owner's cursors merge its runs over the snapshot. Runs carry command ids, for savepoints.
4. `PREPARE` names the runs. A reader waits for a prepared transaction whose runs overlap its ranges.
5. The commit records a timestamp for the runs and invalidates the row cache over their ranges. Reads merge
   them until a background task has moved their versions into the table. An abort drops the private id.
