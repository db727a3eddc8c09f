# The storage engine

## Problem

A transaction of the mix does about 0.85 reads of an existing row, 0.4 reads of an absent row (for
inserts), 0.15 short scans and one version write, which three replicas repeat. At 100,000 tps on 16
cores it has 160 µs in all. Reads looked like the thing to tune, but the three writes cost more.
The event loops must also never block.

## How it was measured

`storage_benchmark DIR 2048` (a CMake target; bench/micro/storage_benchmark.cpp): 4 loops, 2,048 shards,
5 million rows of 168 bytes, a 2 GiB budget, then 5 million random updates and the reads. The
memtable rows come from a throwaway program with the same row counts and sizes, no compression and
no garbage collection. Figures are µs of CPU per operation. "All" includes flushes and compactions.

The machine was a 32-vCPU VM at a load average of 20 to 50, and each cell is one run. One build
differed by 30% between runs, so only larger differences mean anything.

## Writes: a buffer per loop instead of RocksDB's memtable

| Design | Load: loop / all | Update: loop / all | Sleeps per 1,000 updates | Read | Absent |
|---|---|---|---|---|---|
| Memtable, batches of 16, timestamp suffix | 3.1 / 4.1 | 5.1 / 8.0 | 14 | 12.6 | 3.2 |
| The same with `unordered_write` | 3.1 / 4.3 | 4.6 / 7.6 | 0.05 | 13.2 | 3.5 |
| `unordered_write`, latest version also stored in place for `Get` | 5.9 / 9.7 | 8.0 / 15.0 | 0.04 | 6.5 | 1.5 |
| **B-tree per loop, ingested as a table file** | 0.9 / 1.8 | 1.6 / 4.6 | not counted | 9.6 | 3.3 |

- With ordered writes, the loops slept in the write group on about one batch in four. The updates
  took 27 s, against 12 s with `unordered_write` and 2.3 s with the buffers.
- Storing the latest version in place halves reads and doubles writes. Weighted by the mix, it
  loses: 51 against 35 µs. The buffers come to 23.
- A memtable design must also write its pending batch before a read that could see it, and refresh
  its iterators after each write, so real batches would be smaller than 16.

With the buffers, RocksDB's memtable and WAL stay empty, and a loop never enters its write path.
Each buffer becomes one atomic, durable file, which gives the crash guarantee (a prefix of each
loop's writes). The price is our own merge of buffers and store in range_scan.cpp and
shard_copy.cpp. The memtable variants were never built into the product.

## Reads: the page cache counts as a cache

The first plan was `kBlockCacheTier` on the loop and a thread pool on a miss. But every block that a
compaction writes starts outside the block cache, although the kernel has it. Instead, table files
are now read on the loop with `preadv2(RWF_NOWAIT)`, and only a failure goes to the pool.

| All threads | Read | 1 million reads, wall time | Scan of 5 rows |
|---|---|---|---|
| `kBlockCacheTier` | 25.7 | 12.9 s | 21.4 |
| `RWF_NOWAIT` | 9.6 | 2.5 s | 14.2 |

Each loop's file spans all shards, so one checkpoint adds one level 0 file per loop. A table
property names the writer, and a cursor skips the files of other loops. Cursors are reused until the
loop's next commit, or for a second. Two runs with compactions on had different tree shapes and
showed nothing reliable, so these three ran side by side with compactions off, which exaggerates
both effects:

| | Read | Absent | Scan of 5 rows |
|---|---|---|---|
| Both | 18.3 | 9.1 | 39 |
| Without the writer tag | 35.1 | 28.1 | 105 |
| Without cursor reuse | 25.1 | 17.6 | 50 |

## Table options

These ran before the writer tag existed.

| Change | Read | Scan | Update, all | Disk | Decision |
|---|---|---|---|---|---|
| None | 13.6 | 21.0 | 7.6 | 1.7 GB | |
| LZ4 | 13.6 | 20.7 | 6.7 | 0.56 GB | Kept. These rows compress unusually well. |
| Unpartitioned index and filter | 12.3 | 21.7 | 7.2 | 1.7 GB | Within noise; partitions keep misses small. |
| Restart interval 4 | 16.1 | 26.0 | 6.8 | 1.8 GB | No gain. |

A wrong guess: a base level of four times the write buffers, to save a rewrite. Any four batches
then rewrote the whole database, and flushing 2,048 table drops cost 13 s of CPU. The base level is
now half the buffers. A few small flushes can still rewrite that much.

## Other cases

| Case | Result |
|---|---|
| Scan of 5 rows across 50,000 versions | 4.2 in the buffer, 10.5 in a file: it seeks after 8 steps |
| Table dropped on 2,048 shards | 0.25 per shard. Reads 9.3 before, 11.4 after; scans 14.2 and 13.9. Another run: 15.5 and 15.9. |
| Full scan of 5 million rows with about 2 versions each | 1.1 per row, 2.2 s |
| Idle store | 19 MB resident (2.4 MB anonymous), 48 KiB of disk |

Keys start with the shard, not the relation, so that copying or clearing a shard is one range.

## Garbage collection

A version is garbage if a newer one of its row is at or below the horizon. A compaction filter can
decide that from any subset of the entries. Tombstones are harder:

- Removing them only on the last level is not enough. A row's versions can span two files, and a log
  replay puts old versions above new ones. So the filter looks the row up in the whole store, and
  removes a tombstone only when nothing older exists. That takes one more compaction.
- A shard copy delivers a row's versions newest first. If they span chunks, the importer could
  collect the tombstone before the older versions arrive, so each such chunk repeats it. Those older
  versions would also take precedence from the buffer over newer stored ones, so the importer
  flushes after such a chunk. The first draft missed that.

Removing any one of these three protections makes a test fail.

## A cache of key ranges

The first estimate here was that a row cache could save at most 8 µs per transaction. The profile of
the running mix had 21 µs in RocksDB reads, and 7 µs in the write buffer's B-tree.

A hash table of single rows was rejected on paper. Uniform reads of 5 million rows would hit it 10%
of the time in a short run, and it cannot answer the absent rows of inserts, or scans. The cache
instead holds pages of about 12 KiB with the newest version of *every* row in a key range. Writes
update a page if it exists. A version that is too new for a snapshot, or larger than a page, falls
back to RocksDB for that part.

- A miss first fills from the start of its gap, and only then from its key, so that no small gaps
  remain. A full cache admits 8 rows on one miss in 32.
- A write buffer is now a list per shard, sorted when a cursor or the flush needs it. Followers only
  append. Beyond 4,096 unsorted writes of one shard it sorts anyway, to bound the pause of a reader.

`storage_benchmark DIR 1024 0` and `DIR 1024 2048`, one run each at a load average of 70, in µs of CPU
on all threads. The newer RocksDB is conda-forge's, without assertions.

| | RocksDB 7.8.3 | RocksDB 11.8.1 | 7.8.3 with the row cache |
|---|---|---|---|
| Update (on the loop) | 3.8 (0.41) | 4.4 (0.66) | 3.8 (0.49) |
| Read, first million | 23.4 | 26.0 | 14.3 |
| Read | 24.6 | 25.4 | 2.5 |
| Absent row | 9.8 | 9.8 | 2.4 |
| Scan of 5 rows | 37.1 | 28.7 | 3.0 |
| Scan of a shard, per row | 1.7 | 1.5 | 0.07 |

The newer library gains little, because its faster write path is the one that we do not use. We stay
with Debian's. The key layouts were not measured again: with the cache, the layout in place would
speed up only misses, and still double the writes of three replicas.

## Not tried

RocksDB's user-defined timestamps, and universal compaction.

## RocksDB dropped our "would block" error, and scans lost rows

After ten moves of a 4.5 GB shard between real machines, `count(*)` returned 14,447,997 rows instead of
14,448,150. A second scan found every row, so the moves were not at fault. Scans with an emptied page
cache were exact too, which nearly ruled out the right suspect; the blocks that matter had entered the
block cache by then. On a replica that had never been scanned, with an empty page cache, 459 rows were
missing.

A read on the event loop fails with `Busy` if the block is not in the page cache, and the cursor relied
on the iterator's status to show that. RocksDB 7.8.3 loses a child iterator's error in two places: when
it crosses into the next file of a level, and when a range tombstone makes it seek again (fixed upstream
by pull requests 11783 and 11786, in 8.5.2). The iterator then continues without that level. Elsewhere
those are rare disk errors; here they are routine. Any read of data outside the page cache could miss a
row or see an old version. No earlier test had both several files per level and a cold cache, and the
simulation replaces RocksDB.

The file layer now records the refusal itself, and the cursor checks that after every move.
`RocksDbStore.NeverOmitsEntriesThatAreNotInThePageCache` fails without it. A real read error now stops
the process, since a compaction could drop it in the same way. A checksum mismatch in the first block of
a file can still be dropped by this RocksDB version; the file layer cannot see those.

That remainder was a wrong answer too: with a corrupt file above a
range tombstone, a seek skipped the file and reported no error
(`RocksDbStore.NeverOmitsEntriesOfACorruptBlock`). The file layer now verifies the checksum of each
block that a cursor reads, which ties it to format version 5 with XXH3. Corruption discards the worker's
data, so RocksDB's own verification of the file must confirm it; otherwise the worker only exits. The
cost is a second hash of each block that misses the block cache, and was not measured.
