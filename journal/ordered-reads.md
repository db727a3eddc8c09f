# Ordered reads with a limit

## Problem

On a million rows in 2,048 shards, `ORDER BY created_at DESC, total LIMIT 20` took 96 times PostgreSQL's latency, and a page of `DISTINCT` values 240 times.
A worker loop visited its shards in turn and kept their top N rows. That gave its parents no order, so it served only a sort on exactly
an index's keys, directly below a `LIMIT`. Everything else scanned the table. With a filter, each of the first shards was read until it alone had N matches.

The roofline is one request to each loop, and one index entry and one row for each row that the loop sends.

## Design

A loop merges its shards' keys in a heap, and reads a row only when its entry is due. The key directory tells which shards have the first keys,
and up to which key the others have none, so a page of 20 opens about 20 of 512 shards. Without a directory, as under `SERIALIZABLE`, the merge opens all.
`Distinct` and `WITH TIES` already streamed, and needed only that order.

| Option | Result |
|---|---|
| Top-N passes over growing key windows | Rejected on paper. If one shard has the next keys, each window still seeks in all shards. |
| Merge rows instead of index entries | Only for a shard with reused keys or dead entries. It reads a row for each opened shard. |
| Buffer any row of a primary key scan | Rejected: 512 rows of 1 MB. Beyond 8 KiB, a shard keeps the keys and reads the rows again. |
| A streaming aggregate | Not needed. A limit that counts groups ends the input of the hash aggregate. |
| Merge the loops' streams on the coordinator | Rejected on paper. After a move, a loop's stream continues as several consecutive ones, which are not sorted together. Pages ([partial-reads.md](partial-reads.md)) are independent requests. |

An ordered cursor is such a paged read. Its later pages use the snapshot and the command id of `DECLARE`, and accept any version of the table.
It recognizes the rows of earlier pages by their values, so it is used only with immutable functions.

## Measurements

Development builds, 4 workers and 2 coordinators on four cores of a machine with a load above 100. `bench/run sql/application_queries`, median milliseconds of one run
each, so only large ratios mean anything. Each row's change is what replaces its table scan, and all rely on the merge.

| Change | Query | Before | After | With 100,000 rows | PostgreSQL |
|---|---|---|---|---|---|
| The merge alone | `WITH TIES` | 336 | 2.1 | | 0.37 |
| Incremental sort | Latest, with a second key | 58 | 2.0 | 2.0 | 0.36 |
| A limit above the workers' `Distinct` | Page of `DISTINCT` | 138 | 1.9 | 2.4 | 0.33 |
| A limit that counts groups | Page of groups | 177 | 2.8 | 2.6 | 0.63 |
| A limit for each operand | Page of a union | 119 | 2.8 | | 0.40 |
| Incremental sort above a join | Latest, with items | 589 | 2.2 | 2.2 | 0.54 |
| Ties above a join | Joined `WITH TIES` | 409 | 1.9 | | 0.59 |
| Pages for cursors | First 100 rows | 520 | 3.5 | 2.4 | 0.48 |

CPU milliseconds of all workers and coordinators for one statement, in single runs after a restart. The last two columns differ by a third in the
rows that their change does not affect, which is the noise.

| Query | Before | Merge, backward seeks in RocksDB | Backward seeks in the row cache | Both corrections below |
|---|---|---|---|---|
| Latest 20 | 16 | 16 | 6.0 | 4.0 |
| With a 6% filter | 199 | 325 | 26 | 14 |
| With `OFFSET 500` | 110 | 122 | 14 | 9.7 |
| Under `SERIALIZABLE` | 45 | 271 | 25 | 16 |
| No match, in key order | 255 | 1,755 | 2,211 | 573 |
| All rows of an ordered cursor | 2,776 | 6,411 | 10,071 | 3,637 |

The merge makes more backward seeks than the top-N pass, so it gains only together with the row cache. It also made two reads of the whole table
slower. A shard now filters its batch before the merge, and the unlimited last page of a paged read scans without an order. Both still cost more than before.

## What remains

A plain page takes 5 to 6 times PostgreSQL's latency in this build, and an index lookup 4 times, which is the fixed cost of a request to all shards.
Each loop finds its own N matches, and each merged row costs a lookup on another shard: a 6% filter takes 17 times as long, and `OFFSET 500` 11 times.
`SERIALIZABLE` opens every shard, and takes 17 times as long. So do the first reads of an index: its directory was still incomplete after 80 of them.

## Skewed first keys

The cost of an incremental sort first assumed groups of equal size. With 99% of 100,000 rows in the first group,
`ORDER BY status, name LIMIT 10` read nearly all rows through the index: 241 ms of CPU time, against 31 ms for a scan and a sort
(development build). The estimate now uses the frequency of the first value in the sort order.

Reading an ordered cursor to its end remains the price of its fast start: 200 to 280 ms for those rows, against 36 to 50 ms in the
release build of 0.3, whose plain scans were 1.4 to 1.9 times faster in the same run.
