# Reads and loads far beyond memory

## The problem

With ten times more data than memory, a transaction cost the workers 560 µs on a loaded machine, of which 207
were in the threads that read from the disk. Loading 10 million rows into workers of 256 MiB took 21 to 24 times as
long as 1 million.

All figures below are single runs on 8-core virtual machines, which differ in speed by up to two times.

## The disk's roofline

The disks do 10,000 to 15,000 random reads of 4 KiB per second from one thread, 53,000 to 75,000 from 32, and
write 180 to 320 MB/s. The mix needs about one read per transaction, so the disk allows about 60,000
transactions/s, which is above what 6 cores do in memory. Reads are limited by the CPU, and loads by the disk.

## Reads

`RWF_NOWAIT` already starts the disk read that it refuses. The thread then only waited for that read, but paid
for two wake-ups, a new iterator and cold CPU caches. Now the loop keeps the refused cursor, polls the last byte of
each missing block every 200 µs, and repeats the lookup. The pool remains for long scans, for file systems
without `RWF_NOWAIT`, and for reads that take over 10 ms or five rounds.

io_uring would save the polls of about 1 µs, but containers often forbid it. Suspending inside RocksDB on a
stackful coroutine would save the second seek, and was not built. An iterator cannot be reused after a refusal, because it
keeps the error of the block.

`cold_storage_benchmark DIRECTORY 256 5000000 2048`, three at a time. Compare within a group: the same build read
in 50 µs in the first and 36 in the last. Rows compress to 99 bytes.

| Variant | Load: µs, bytes written | Read: µs, bytes read | Decision |
|---|---|---|---|
| Threads | 8.9, 535 | 130, 3,824 | |
| Polling | 7.9, 503 | 51, 4,076 | Adopted |
| Polling, and no readahead on the loop | 9.5, 582 | 50, 3,461 | Adopted. With empty caches, 3,956 bytes instead of 6,073 |
| | | | |
| RocksDB 7.8.3 | 9.1, 569 | 54, 3,337 | |
| RocksDB 11.8.1 | 6.8, 503 | 50, 3,539 | Loads cost a quarter less. Not enough to leave Debian's package |
| Universal compaction | 5.4, 368 | 68, 4,643 | Slower reads, and it needs twice the disk |
| | | | |
| Blocks of 2 KiB | 10.0, 673 | 41, 3,599 | |
| Blocks of 16 KiB | 6.7, 480 | 45, 5,704 | Cheaper loads, but two thirds more read bandwidth |
| Unpartitioned index and filter | 8.3, 578 | 530, 12,389 | They do not fit in the block cache |
| | | | |
| Blocks of 4 KiB, bloom filter | 8.1, 507 | 36, 3,379 | Kept |
| Ribbon filter | 8.8, 519 | 40, 3,225 | Within noise |
| Uncompressed blocks aligned to pages | 9.1, 1,209 | 38, 2,577 | 2.2 times the disk space |

## Loads

Leveled compaction rewrites a row about five times per level. But most loads append to each shard, and a file that
holds only the tail of one shard overlaps nothing below it, so RocksDB moves it for free. Compactions now end a file
after 1 MiB or more of one relation on one shard. Moved files never merge, so that minimum grows with the store.
Cutting at every shard would give the default cluster 1,536 tiny files per level.

That alone changed little, which was a wrong guess: most bytes were in the step before, where each
26 MB of level 0 rewrote a base level of 64 MiB. Its minimum is now 16 MiB, which matters only below 1.1 GiB of memory.

4 workers of 256 MiB and 16 shards on one disk. Seconds, and bytes written per row on all replicas, log included:

| | `CREATE TABLE AS`, 1 and 10 million rows | Distribute, 1 and 10 million rows |
|---|---|---|
| Before | 3.7 (1,370), 54.9 (1,821) | 3.7 (1,478), 108.5 (2,689) |
| Aligned files | 3.2 (1,383), 50.5 (1,713) | 2.7 (1,443), 95.6 (2,401) |
| And the smaller base level | 3.3 (1,104), 29.7 (1,110) | 2.9 (1,213), 34.8 (1,282) |
| The same again | 2.7 (1,111), 36.3 (1,370) | 2.7 (1,246), 71.7 (1,695) |
| And 2 subcompactions, 8 files in level 0 | 2.9 (1,050), 29.0 (992) | 2.2 (1,054), 34.1 (1,274) |

The second run shows that it is not reliably linear: distributing took 12 times as long once, and 27 times once.
With 2,048 shards, `cold_storage_benchmark` writes 483 bytes per row with both changes, and 517 with neither.
With shards below about 10 MB per worker, the runs are too short, and the cost per row still grows by a level for each
factor of ten.

## The mix on one machine

`large_data.py --buyers 4000000 --total-memory-mib 2048 --memory-mib 256 --seconds 45`: 20 million orders, or 15 GB
on three replicas before compression. The servers have 6 cores, and 2 GiB with the page cache and the load
generator. The build still had the base level of 64 MiB. Transactions/s, and p99 in ms:

| Machine | Threads | Polling | After killing a worker | In memory, 20 s | PostgreSQL 15, one copy |
|---|---|---|---|---|---|
| A | | 16,256 (29) | 6,773 (71) | 13,709 (40) | 13,047 (16) |
| B | | 12,246 (39) | 5,717 (72) | 21,097 (29) | 17,922 (12) |
| C | 11,684 (40) | 14,447 (32) | | | |
| D | 10,274 (48) | 7,045 (69) | | | |

Tessera had 128 clients and PostgreSQL 64. The machines' speed drifts by more than the change gains, so these
runs do not confirm the gain of the microbenchmark. Cold data keeps more than half of the throughput in memory, but
those short runs were themselves slowed by checkpoints. The p99 of 20 ms and twice PostgreSQL are **missed**. A
transaction reads 0.4 blocks, or 2 to 4 KB, and writes 2.6 to 4.5 KB.

After a worker's death, the rate held for 15 s and then fell, while the bytes written per transaction tripled. With a
quarter of the data and no memory limit, they rose from 3.1 to between 6.3 and 7.8 KB, and the rate fell by a tenth. The flushes
and the log both grew, so cold caches are not the main cause. The cause is under [the dead replica](#a-dead-replica-caused-copies-of-healthy-shards).

### With paced compactions

The same command with 64 clients and 40 s, on three machines, after [compaction-pacing](compaction-pacing.md) but with a third
of its final charge for reads. Transactions/s, and p99 in ms:

| Machine | Tessera | With 128 clients | The 60 s after killing a worker | PostgreSQL 15, one copy |
|---|---|---|---|---|
| E | 9,422 (25) | 11,805 (42) | 6,088 (57) | 18,964 (11) |
| F | 10,887 (21) | 13,193 (37) | 6,997 (44) | 19,511 (11) |
| G | 9,638 (24) | 10,432 (45) | 5,841 (49) | 17,646 (11) |

Both targets are still **missed**. A transaction made 0.37 to 0.40 disk reads and PostgreSQL's 0.72 to 0.78, so
Tessera used about 4,000 of the disk's 53,000 reads/s. No level, filter or absent row adds many reads: 0.6 statements
per transaction read an old order. The disk's read rate is not the limit, and neither is the total CPU, since the
servers used 4.1 of their 6 cores. On E, a transaction took about 430 µs: 257 in the workers' loops, of which RocksDB's library
had about 75, 92 in the coordinators, 51 in the log threads and 23 in flushes and compactions.

### A dead replica caused copies of healthy shards

After the kill above, the three surviving workers logged 41 to 55 MB/s, against 16 to 20 for four workers at twice the rate.
Their read pools wrote table files, which only the import of a shard does, although no replica is replaced for five minutes.

The entries that the dead replica lacks fill `retained_entry_bytes`. From then on, every primary dropped each entry when it
applied it, even in a shard whose three replicas were alive. A link has at most two small requests in flight, so the slower
follower had often not been sent that entry, and needed a copy. The copies slowed it further. With shards of 60 KB on one
machine, the bytes did not show the copies, so they now have a metric.

A shard whose replicated index has not advanced for a second now gets only seven eighths of the limit.
In the 40 s after a kill, with workers of 256 MiB at about 20,000 transactions/s, the survivors received 658 copies before
and none after (one run each). The minute after a failover was not measured again on cold data.
Followers still drop everything above half of the limit, so a second failover can cause copies.

## On separate machines

One run with 23 workers (4 cores, 2 event loops, `--memory-mib 384`), 10 coordinators, TLS and a round trip of 3 ms.
`memory_balloon.py` left each worker's machine 700 MiB, page cache included.

| Step | Result |
|---|---|
| `large_orders.py`, stopped after 691 s | About 370 million orders: 92 GB, or 35.5 GB of table files per replica and 4.6 GB per worker |
| Its rate | 1.35 million rows/s in the first 20 s, and about 450,000 later. All workers were killed once, to try a base level of 24 MiB and 3 subcompactions, which they kept |
| The uniform mix on the first 60 million buyers, 270 s | 51,000 transactions/s as offered, from three generators; median 12 to 24 ms, p99 100 to 130 ms in a typical interval |
| A worker is destroyed, and removed at once | All its 267 replicas were replaced after 56 s, half of them within 16 s |
| Meanwhile | No generator fell below 90% of its rate for 5 s. The slowest transaction took 1.2 s; none failed, and one had an unknown outcome |
| Checks | The audit and the acknowledged orders were exact |
| Peak resident set of three workers | 306 to 349 MiB |

Every statement of the load writes to all workers, so the slowest machine set its pace. Its level 0 had 30 files, and
only one compaction ran, because the one from level 0 holds the whole base level.

## Index size, and the distance to the target

`cold_storage_benchmark DIRECTORY 256 3000000 2048`, with the block cache cut to 4 MiB, which is its ratio to the data at ten times the memory. Four
variants ran at once on four cores, at a load average of 220. Evictions are periodic, so a slower run also reads more. Only the sizes are exact.

| Variant | Index and filter, bytes per row | Read: µs, read calls, bytes read | Decision |
|---|---|---|---|
| A restart point for each index entry | 2.12 + 1.29 | 75, 4.9, 6,147 | |
| One for 16 entries, and filters rounded to the allocator's sizes | 0.73 + 1.29 | 58, 4.0, 5,083 | The restart interval is adopted. The rounding changed no size |
| The same without index compression, and with the partitions of level 0 pinned | 0.71 + 1.29 | 76, 4.5, 5,987 | No gain |
| Restart intervals of 8 in index and data blocks, without index compression | Not finished | 86, 4.7, 6,645 | No gain |

Indexes and filters shrink by 41%, from 3.5% to 2.1% of the table files. With the default budget, the block cache is 0.9% of ten times the machine's memory, so
about half of them still come from the page cache. With a cache that holds them, a read took 45 µs, 2.4 calls and 3,087 bytes, where one block per old order needs about 3,600.

The uniform mix on 10 million orders, with 4 workers of 256 MiB and all but the newest 5% of their files evicted each second, took 557 and 625 µs per transaction on that
loaded machine. Of the workers' samples, RocksDB on the loops had 20%, their read calls 7%, and compactions 7%. No function of RocksDB had over 2.4%. So even
free storage would give less than 1.6 times the rate, and **no tuning of it reaches 2.5 times PostgreSQL**, which was not run again.

| Not built | Reason |
|---|---|
| A second filter entry for a key's first column, so that a buyer's scan skips levels | RocksDB 7 has made the filter builder private |
| Resuming a refused seek on a stackful coroutine | An estimated 6% of the CPU time |
| Moving memory from the row cache to the block cache | The hot rows would lose what the filters gain, and a miss that hits the page cache costs a few microseconds |
