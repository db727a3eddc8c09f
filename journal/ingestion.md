# Writing bulk rows once, and repairing replicas

## The problem

[bulk-costs](bulk-costs.md) had trimmed the costs of loads. A profile by thread showed two that remained:

- A large `COPY` or `INSERT` into an existing table spilled. Each row passed through the log, the write buffer and compactions twice: 50 CPU seconds
  for 2 million orders, against 17 after `TRUNCATE`.
- At 10 million rows, compactions took 90 of the 173 CPU seconds of even that faster path, and rewrote each row 2.8 times.

The write buffer was a wrong guess. It already sorts rows and ingests them as a table file; bypassing it would save about 4%.

## Options

Only the chosen ones were built.

| Option | Assessment |
|---|---|
| The primary builds one file per shard, and logs it | Followers would do almost nothing. But with 2,048 shards a file has 90 KB below 20 million rows, and a file of several entries would be replicated state |
| Each replica merges its own copy of a spill | Saves the second log entry only. A slow merge after a replay could restore a row whose tombstone has been collected |
| `COPY` into an empty table replaces the relation | Needs the locks of DDL, and gives older snapshots 40001 |
| A load claims an empty key range | Parallel loads with interleaved keys would deadlock |
| **Pending versions in the table** | Each row is written once. The log stays the only source of durability, so replays, copies and moves need nothing new |
| **A flush gives large runs their own files** | The files of one batch do not overlap, so one atomic ingestion puts each into its lowest free level |
| **Bulk files count a quarter toward the debt** | One compaction merges about 64 files per loop instead of 16 |

[src/transaction/README.md](../src/transaction/README.md#spills) has the invariants of pending versions. Four drafts were wrong:

- Skipping a hidden version could expose an old row, since garbage collection removes the tombstone below it. It now reads as a tombstone.
- That tombstone failed the validation of its own `SERIALIZABLE` transaction. Comparing only the rows at the snapshot and at the commit
  missed a row in between, which a unique violation can reveal. A read of one key now checks its history. Ranges compare rows as before, and PostgreSQL 15 commits this case too.
- A purge can follow a later commit of its key, because a waiter in the lock table looks up no spill. Reads now compare timestamps.
- A purge could remove a range before the last `SPILL` entry of an aborted transaction was applied. A first `DROP_SPILL` now precedes it.

The price is a rollback, which used to drop one range. It now scans the key range that the rows span, whatever else lies there, and writes a
tombstone for each. Each such row also keeps a header of 16 bytes, before compression.

## Loads

`bench/run maintenance/bulk_costs`: 3 workers of 1 GiB, 3 replicas, 2,048 shards, on 4 cores of a machine with a load average of 40 to 300.
These are single runs without link-time optimization, so trust the bytes more than the CPU time. 10 million orders are 2.25 GB of text.

| CPU s; MB written | Before | After | PostgreSQL 15 |
|---|---|---|---|
| `COPY`, 10 million | 533; 32,514 | 158; 9,489 | 34; 7,535 |
| `COPY` in random order, 2 million | 91; 5,037 | 47; 2,410 | |
| `CREATE INDEX CONCURRENTLY`, 10 million | 104; 4,004 | 154; 4,647 | 10; 504 |

The targets are still **missed**: a load takes 4.7 times PostgreSQL's CPU time, and writes 4.2 bytes per byte, for the log, the flush and one compaction
of three replicas. Runs of 90 KB get no files of their own, so the gain is from the other two changes. Those were not measured separately, and
neither were the files of large runs or the compression of large write sets.

The index build did not improve, and was worse in this run. Its bytes match one rewrite of the whole table: the index is a fifth of the table's size, so it does
not fit in the level above it. Ending files at smaller runs would avoid that. It also changes the files of the mix, and was not tried.

Alternating runs of release builds found no regression at smaller sizes. The cost follows the bytes that compactions write, which vary threefold for one build.

| `CREATE INDEX CONCURRENTLY`, CPU s; MB written | Before | After |
|---|---|---|
| 3 million rows | 12; 472, then 29; 1,184, then 32; 1,559 | 13; 619, then 15; 619, then 21; 936 |
| 6 million rows | 69; 2,852, then 45; 2,291 | 50; 2,356, then 49; 2,581 |

Five sessions that insert rows of 4 KB on a worker of 256 MiB got 53200 in about 35 of 40 statements, before and after these changes. A transaction could
spill only after a batch of 1,024 rows. An insertion's batch now also ends at 256 KiB, and none of 80 statements fails.

## Repair

| Change | Why |
|---|---|
| The source of a copy builds the table files | The target did the most expensive step for all sources, and the rate limit counted uncompressed rows |
| The limit is 500 MiB/s, 8 shards per loop, and a source pauses by its background share | The limit alone had to protect the latency |
| Entries for an absent member go to a `LogSpill` until that exceeds the shard's size | A catch-up by timestamps was rejected: it misses dropped tables, collected tombstones and the low timestamps of loads |

`bench/run maintenance/refill --rows 5000000`, with 16 shards and 1.5 million missed rows. All nodes share the 4 cores.

| | Before | After | After, another run |
|---|---|---|---|
| Missed load: copies; seconds; CPU s | 13; 7.6; 37 | 0; 3.8; 20 | 0; 2.4; 11 |
| Empty disk: MB/s of table files; CPU s; MB written | 70; 19; 879 | 119; 13; 635 | 80; 14; 635 |

The target of 400 MB/s is **missed** here. A core decodes and encodes about 45 MB/s, so it needs nine cores among the sources. Sending
the files of the last level as they are would remove that cost. RocksDB 7.8 ingests only files with a property that a collector could add, but
the copy would also have to respect the range deletions above them. The mix's latency beside a refill or a load was not measured.

A copy still starts its shard again after a restart of either side. Finished shards are kept.
