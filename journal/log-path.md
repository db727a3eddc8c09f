# The log's share of a transaction

## Problem

A transaction of the uniform mix cost about 120 µs of CPU, and the target is 70. A profile attributed 46 µs to RPC, consensus,
the apply, log writes and the row cache. The changes below were estimated to save 22 to 30 µs. **They save about 4.**

## Method

Four workers and two coordinators, with one loop each, ran on three virtual cores, with 2,048 shards and 100,000 buyers, built with
`-O2`. **Compilers shared those cores**, and one binary cost 136 to 222 µs. So the variants ran as simultaneous clusters, and each
figure is CPU time divided by the coordinators' in the same cluster. Runs lasted 5 to 9 s and included no compaction. Every audit
passed. Nothing here was repeated on an idle machine.

## Kept

| Change | Measure | Before | After |
|---|---|---|---|
| Flat entries | Worker loops | 1.41, 1.43, 1.47, 1.42, 1.45, 1.50, 1.50 | 1.36, 1.38, 1.40, 1.41, 1.42, 1.38, 1.47 |
| A hash index in each cache page | Worker loops | 1.41, 1.42, 1.38, 1.47 | 1.38, 1.41, 1.45, 1.47 |
| | Samples in a page's searches | 1.85% | 1.46% |
| Direct log writes | Log threads at the peak | 0.57, 0.41, 0.47 | 0.53, 0.35, 0.42 |
| | At 1,000 transactions/s | 1.11, 1.05, 1.04 | 1.06, 0.99, 0.99 |
| Primaries in an array, and a prepared write set inline | Samples in the two functions | 1.4% | Not measured |

- **Flat entries.** An entry is a byte string, which is copied into messages and records behind a few varints. A record is still a
  protobuf `LogRecord`, so old logs need no migration. A deferred outcome shares the record and the sync callback of the next entry,
  but keeps its own index.
- **Why the estimate was wrong.** Most samples in the protobuf parsers were the first access to cold bytes. They moved to
  whichever function now reads those bytes first. For that reason, payloads remain protobuf messages.
- **The hash index** is per page, so eviction, splits and ranges need no new logic. It takes 6 to 8 bytes per row. Finding the page,
  2% of the samples, is unchanged. Only the profile resolves its gain.
- **Direct writes have a cost.** A worker that restarts on a running machine no longer finds its log in the page cache. Reading
  512 MiB took 1.2 s instead of 0.1 s. A failover does not wait for that.

## Who writes the log

A standalone program made 4,000 durable writes of 8 KiB to a prewritten file on ext4, three times. Figures are µs per write.

| Method | The thread's CPU | Kernel workers of its core | Latency |
|---|---|---|---|
| `pwrite` and `fdatasync` | 46, 44, 56 | 17, 17, 21 | 165, 155, 196 |
| **The same with `O_DIRECT`** | 37, 32, 40 | 16, 14, 18 | 145, 137, 157 |
| `io_submit` with `O_DIRECT` and `O_DSYNC` | 26, 42, 31 | 0 | 133, 184, 171 |

The last row omits the kernel worker that issues the flush, which presumably ran on another core. At 0.1 syncs per transaction it
would save at most 2.5 µs more. It was not built: `io_submit` took up to 0.4 ms here, and can wait for a hung disk or for the growth
of a segment, while a loop must keep renewing leases. Containers often forbid io_uring.

## Not kept

| Change | Result |
|---|---|
| Appends wait up to 3 ms for a follower that the majority does not need, chosen by node id so that whole links become quiet | At 1,000 transactions/s: 17.7, 14.9 and 16.3 context switches each, against 16.7, 16.0 and 16.4. At the peak: 8 to 22% less throughput |
| A ring buffer instead of each log's deque | Not built. Growing one that holds 512 MiB for a dead follower would block the loop |
| One hash table for the row cache's tables of all shards | Not measured. It saves one cache miss, but removing a shard would visit every table |

## What remains

At 3,000 transactions/s, one cost 647 µs and 13.6 context switches. The log threads had 26% of the samples, and switching to worker
loops 9%. Failure detection had 2.4% and etcd 3.7%, so a lower probe rate would gain little and was not built.

Batch size matters far more than any change above: one binary cost 102 µs with 1.2 context switches per transaction, and 186 µs
with 2.0. Two untried options follow from that, and both add latency, which this machine could not measure: a minimum interval between
syncs, and a CPU affinity mask that shrinks with the load.
