# The memory budget

## Problem

`--cache-mib` covered the block cache and the write buffers only. With `--cache-mib 128`, the default
load took a worker to 1,950 MiB, and retained log entries had fixed limits of 512 MiB and more.

## Decisions

**Limits per consumer, not a reaction to the resident set.** A prepared transaction arrives at its
followers after the last point at which it could be refused, so a worker that watched its own size
would react too late. The primary instead charges each byte five times. The load peaked at 1,560
bytes per row, of which the charge covers 1,350; the rest is retained log entries.

**Transactions take memory from the caches.** With fixed shares, the default load in one statement
would have been refused on a 16 GiB machine. With `--memory-mib 3072` it passes, and the workers
peaked at 1,620 to 1,946 MiB.

**A large transaction pauses before it fails.** The first version refused the second of two
consecutive statements that each fitted, because the first one's second phase still held its memory.
The pause exposed an older defect: when one request of a statement failed, its concurrent requests
reported 40001, and that could reach the client first.

**The fixed part is 96 MiB.** With 64 MiB, tests/integration/resources/test_worker_memory.py peaked at 231 to 240 of
256 MiB; now, with transactions scaled to the smaller share, at 197 to 209. jemalloc returns freed
pages after 1 s instead of 10 s.

Spilling a transaction to the disk was not built. It needs locks and prepared writes in the store.

## A full disk

RocksDB 7.8 failed an assertion in `WritableFileWriter` after a write error. The worker now exits in
the file system wrapper, before RocksDB sees the error, and RocksDB's own log file is replaced by the
node's log. In two runs on a full tmpfs, all six workers exited with the cause.

## Ten times the budget

`bench/run marketplace/large_data --workers 3 --threads 1 --memory-mib 256 --seconds 90 --interval 5`, once, on a
machine with a load average above 100, so throughput and latency say little.

| | |
|---|---|
| Load | 12.8 million orders in 108 s; 5 bytes written per table byte |
| Resident set | Peak 233 MiB, in the load; 173 to 184 MiB in the mix |
| Disk | 149 bytes per row and replica after compaction, 190 before |
| Mix | 3,900 to 5,700 transactions/s, p99 100 to 140 ms |
| Per transaction, after compactions had ended | 18 KB read, 1.2 KB of log |
| All workers killed | Every shard accepted writes after 1.4 s |

Compactions left by the load ran for the first 60 s, so the script now waits for them. Indexes and
bloom filters were about twice the block cache, which then had a sixteenth of the budget. It now has
three, 90% of them reserved for those blocks, and 32 threads instead of 8 read from the disk.
