# Pacing flushes and compactions

## The problem

On 16 cores the mix alternated between 160,000 and 95,000 transactions/s, and a fixed 99,000 had a p99 of 737 ms
([release-measurements](release-measurements.md)). A timeline of CPU by thread, on a loaded machine at 57,000 transactions/s,
showed two kinds of bursts:

- All four workers log at the same rate, so all eight loops flushed in the same 3 s after each 512 MiB of log. That took
  7.8 core-seconds per 2 million transactions, and a third of the throughput while it lasted.
- After a load, and by the options after every fourth checkpoint, each worker rewrote its whole base level, which is all
  its data below about 1.4 GB. The four compactions ran side by side for about 10 s.

## The roofline

A transaction writes one row version of about 190 bytes, so three entries on three replicas. The log takes 850 bytes for it
at that rate, and the flush 220 after compression.

| Step | CPU per entry | Per transaction |
|---|---|---|
| Flush | 1.3 µs: 18% LZ4, 19% sorting, and most of the remainder RocksDB's table builder | 3.8 µs |
| Each compaction that it passes | About 1 µs, of which LZ4 has an eighth | 3 µs |

So the cost is the number of entries times the number of passes, and not bytes. Our compaction filter and its tombstone lookups
are not among the 50 largest symbols. Debian builds RocksDB with assertions and its test hooks (`SyncPoint::Process` is in
the profile), but a newer release build saves only a quarter ([cold-reads](cold-reads.md)). Two or three passes come to 10 to 13 µs, or
two cores at 160,000 transactions/s. That is tolerable as an average, and not as four to eight cores at once.

## The design

| Part | Rule |
|---|---|
| A flush that nobody waits for | Ends when the next buffer has a third of its size. It runs at a tenth of a core while it is ahead of that |
| Checkpoints | Each worker shortens its second interval by a random part, which shifts the later ones |
| Compactions | One at a time, with 5% of a core at 4 level 0 files per loop, and no limit from 20. Bulk writers pause at 24 |
| Reads | Each seek adds what its loop's level 0 files cost it to the compactions' CPU time |

These are minimum shares: loops that are idle or not delayed leave more ([scheduler](scheduler.md)). A slower compaction lets more
files accumulate, so the next rewrite of the base level serves more writes. The share settles where one compaction follows another.

The flush also compares each pair of keys once instead of twice, and prefetches the next shard's list. Their own gain was not measured.

## Results

`mix_cpu.py --seconds 66 --interval 3 " -c 512 -j 6 --uniform"`, directly after the load, without link-time optimization, on an otherwise
idle virtual machine. Both builds have the scheduler's throttle and one session for all nodes. In the order of the runs:

| Build | Transactions/s | p99, ms | Slowest 3 s | Highest p99 of 3 s | Other threads, µs | Wait for the host, s |
|---|---|---|---|---|---|---|
| Before | 87,919 | 35.6 | 45,000 | 53 | 13 | 79 |
| After | 111,808 | 24.6 | 98,000 | 29 | 9 | 1 |
| Before | 143,352 | 18.2 | 58,000 | 47 | 8 | 1 |
| After | 129,720 | 17.4 | 106,000 | 23 | 9 | 6 |
| Before | 150,517 | 17.5 | 66,000 | 39 | 8 | 1 |
| After | 157,588 | 13.8 | 122,000 | 17 | 7 | 1 |

The dips are much shallower. The mean drifts with the host by more than the builds differ, so no gain is shown there, and
175,000 is **missed**. One further run at a fixed 100,000, after the last one on the same cluster, had a p99 of 20 ms: 8 to 11 in its better
intervals, and 101 in its worst. The target of 10 ms is **missed**, the cause of the worse intervals is unknown, and no run lasted 10 minutes.

## Rejected, and wrong guesses

| Option | Result |
|---|---|
| A larger base level, since level 0 now holds more | Worse. See below |
| A charge of 1 µs per point lookup and 5 per scan, for each file | Too low. On cold data, compactions took 0.17 cores and RocksDB's reads 0.7, and the rate fell by up to 40% in 40 s. It is now 3 and 12 µs |
| Shifting the first checkpoint too | A checkpoint keeps copies of unapplied entries until the next one, so `VACUUM FULL` left up to 2 MB more on a worker that had logged little |
| Parallel compactions below the limit | Not tried. By RocksDB's rules, the second thread would merge every four new files within level 0 |
| Tiered levels through `CompactFiles` | Not built. It would save one or two passes for data in memory, but loses trivial moves, and adds a block read per run to each cold scan |
| A table format of our own | Not built. It could save perhaps 7 of the mix's 95 µs, and more for loads |

`cold_storage_benchmark DIRECTORY 256 ROWS SHARDS`, bytes written per loaded row of 99, one run each:

| Base level | 5 million rows, 2,048 shards | 12 million, 2,048 | 12 million, 32 |
|---|---|---|---|
| 16 MiB (kept) | 570 | 614 | 439 |
| 80 MiB | 530 | 644 | 844 |
| 160 MiB | 554 | 838 | 1,073 |

The same with 8 million rows, as bytes written and µs of CPU per row, on a loaded machine:

| Variant | 2,048 shards | 32 shards |
|---|---|---|
| Bulk writers pause at 8 files, as before | 777, 11.7 | 445, 7.1 |
| At 24 files (kept), two runs | 592, 8.8 and 644, 9.7 | 385, 6.0 and 441, 6.0 |
| And 2 subcompactions | 594, 9.2 | 394, 6.3 |
| And no compaction starts while level 0 has 4 to 11 files | 560, 8.7 | 475, 6.5 |
