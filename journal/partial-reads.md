# Plans that read only what their result needs

## Problem

Six ordinary queries on 500,000 orders cost a whole join, a scan, or one round to all shards for each
outer row. There are no statistics, and a plan must not depend on parameter values.

## Design

Only these designs were built. The alternatives were reasoned about and not measured.

- **Pages instead of a merge of shards.** A merge needs an open cursor on each of 2,048 shards, and a
  join that keeps order. `PagedRead` instead runs the existing top-N plan with a variable as its `LIMIT`,
  and again with 16 times the limit if its parent reads on. Tied rows can change their order between pages, so it
  skips the rows that it has output by their values. `ForEachChunk` joins and sorts consecutive chunks, so
  the join operator is unchanged. Neither needs an index. If hardly any row has a match, the table is
  read up to four times and joined on the coordinator, which is slower than the plan before.
- **`SKIP LOCKED` locks a batch in one request.** It never waits, so it needs no lock order. Repeating
  the whole query with a larger limit was rejected: the second run could skip rows that the first locked.
- **An `OR` becomes a `UNION ALL` with exclusions,** not a union of row keys on the workers, so that each
  branch selects its own shards and can use a global index. `UPDATE` and `DELETE` then send keys back as
  with `FROM`, which takes exclusive locks even for escrow columns.
- **Long lists are indexed by the evaluator,** not by the binder, which also covers parameters and
  written-out `OR`s. A NULL makes its field match anything, so each set of NULL fields has its own order.
- **Correlated lookups become joins.** Running all-shard rounds concurrently would not reduce their
  cost of shards times rows. The join reads all rows of each key, so a few outer rows with very frequent
  keys are slower than before. Lookups on one shard keep their `LIMIT` and run 32 at a time.

## Measurements

`bench/run sql/query_plans`, medians of 3 alternating runs, in ms unless stated. Tessera had 3 workers of 2
threads and 2,048 shards, with the orders distributed by `id`. The machine had a load average near 100 on
32 cores, so only large ratios mean anything.

| Query | Before | After (worst run) | PostgreSQL |
|---|---|---|---|
| Latest 50, joined | 825 | 39 (55) | 7.6 |
| `EXISTS` for 500 rows | 2,557 | 82 (91) | 43 |
| `LATERAL` for 200 rows | 1,112 | 56 (82) | 11 |
| `OR` of two keys | 28 | 22 (23) | 5.3 |
| 10,000 pairs | 1,525 | 444 (491) | 1,994 |
| Queue, 8 clients (tps) | 42 | 76 (69) | 994 |

A later run, with medians of 5 at a load average of 50 to 60, shows little growth with the size. Each cell has
Tessera's figure and PostgreSQL's.

| Query | 500,000 orders | 5 million | 500,000, distributed by `user_id` |
|---|---|---|---|
| Latest 50, joined | 33, 4.0 | 26, 3.0 | 13, 2.2 |
| `EXISTS` for 500 rows | 71, 74 | 110, 17 | 36, 71 |
| `LATERAL` for 200 rows | 51, 9.9 | 45, 11 | 19, 8.7 |
| `OR` of two keys | 13, 1.2 | 11, 1.5 | 4.3, 1.6 |
| 10,000 pairs | 439, 2,054 | 513, 1,903 | 360, 1,725 |
| Queue, 8 clients (tps) | 90, 1,348 | 75, 1,452 | 105, 2,271 |

What remains of the first, the fourth and the queue is the cost of visiting 2,048 shards: a plain
`ORDER BY id LIMIT 10` took 8 ms in the same cluster. The pairs spend their time on building and
freeing the expression on each worker event loop.

## Not built

Batches for `LATERAL` aggregates. [statistics.md](statistics.md) continues this entry.

## Locks and side effects of nested queries

PostgreSQL locks a nested query's rows as they are fetched. The first fix here set a flag for one shape, a
subquery directly below a `LIMIT`. A test of 6 inner by 19 outer queries, each as a subquery and as a `WITH` query,
now compares the locked rows, advisory locks and sequence values with PostgreSQL. The flag missed `WITH`, joins,
`UNION ALL`, `EXISTS`, cursors, an inner `LIMIT` above the outer one, and outer conditions, which PostgreSQL moves into a
locking or volatile subquery. `RowDemand` now passes down through every clause that streams.

Locking lazily everywhere was rejected, because it costs a request for each row where all are read anyway. A join reads an
input with side effects one row at a time: chunks of the `LIMIT`'s size lock too many rows as soon as one has
two matches. Windows and set-returning functions above such an input still read ahead.
