# Bulk operations

## Problem

The targets are twice the better peer on 5 million orders. The first run of `bench/run sql/bulk_operations`
missed all of them. "Busy" figures are from a 32-core machine at a load average of 13 before and 70 after,
so they understate the gains. [benchmarks.md](../docs/performance.md) has those from an idle one.

| Operation | Before, busy | After, busy | After, idle | Target |
|---|---|---|---|---|
| `COPY`, rows/s | 349,000 | 319,000 | 649,000 | 816,000 |
| `count(*)`, ms | 1,010 | 153 | 45 | 68 |
| 4 groups, ms | 824 | 276 | 134 | 122 |
| 1 million groups, ms | 5,396 | 1,108 | 910 | 1,500 |

## Changes

- **Scans** took 1.5 µs of CPU per row, under 2% of it in the executor. The storage engine's range cache
  is nearly all of the gain for `count(*)` and few groups.
- **Many groups.** Each group's five rows are on five event loops, so the partial aggregates removed
  nothing, and one coordinator thread merged 5 million rows in 3.0 s of CPU, over half in cache misses. Groups
  now lie next to their keys in chunks, and 64 lookups are prefetched together: 0.9 s. A partial aggregate
  with 65,536 groups and under 12% more rows now outputs every 2,048 groups, so the merge overlaps the scan.
  That was not measured by itself.
- **`COPY`.** The coordinator used 2.0 µs per row, 36% of it in two loops over single bytes. Testing 16
  bytes at a time, and not copying plain fields, gave 1.0 µs. Calendar arithmetic for UTC was a tenth of
  the rest, and is now skipped.

## What remains

- `COPY` is two phases that do not overlap: one thread parses, and then the commit logs and replicates
  all rows (3.1 and 2.2 s for 2 million rows, busy). Parsing on several threads, or replicating writes
  before the commit, would each be needed for the target.
- With 4 groups, the profile is flat: decoding 19%, copying out of the cache 24%, the aggregate the rest.
- A report that runs without a pause triples the mix's median latency, and raised its p99 by 1.0, 1.4 and
  4.5 times; the runs without it were noisy. Each hop of a transaction can wait for one 500 µs time slice.
  A shorter slice was not tried.
- The first benchmark ran prepared statements directly after the load, and the simple protocol next, which
  made literals look 50% faster. The script now starts with a warm-up run.
