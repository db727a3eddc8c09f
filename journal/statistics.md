# Statistics and cost-based plans

## Problem

The planner ranked tables and indexes by the form of their conditions alone. Twenty ordinary queries
(`bench/run sql/application_queries`, written before any of this work) showed the price: `status = 'done'` matched 96% of the
orders and still beat the index of the `ORDER BY`, and a join started from it instead of one e-mail address.

## Where statistics live

Only the first option was built. The others were reasoned about and not measured.

- **In each coordinator's memory, sampled on demand.** A sample is a plain RPC outside any transaction, so it cannot block
  DDL, and there is no stored format. The planner requests statistics only if it has a choice, so a workload of key
  lookups never causes a sample. The price is that a restart forgets them, and that coordinators can briefly disagree.
- **In the catalog,** as in PostgreSQL. Each update would be a write to shard 0 beside DDL's locks, and some node would have to
  decide when, for all tables, used or not.
- **Counters on the write path** would tell when a table has changed, but cost the main job. Instead a sample expires after 1 s, doubling
  to 5 minutes while nothing changes much, and after no less than 100 times its own duration.

A cached plan checks two atomics for each table that it consulted. A plan with a literal such as `'now'` is never made again for
statistics, because that would change its meaning.

## Sampling

Hashing makes any shards a random sample of the distribution keys, so eight worker event loops each read whole shards until
they have 8,192 rows. Further loops are asked only if those had almost none, as with a few large tenants.

An undistributed table is one shard, whose first rows are no sample. Its size on disk mixes compression with garbage, and evenly spaced
keys fail for text and composite keys. The sampler bisects the key range between the real first and last keys, and below 128 paths follows a
random half with twice the weight. It estimated 861,772 rows for 860,001, and the hashed sample 501,155 for 500,000.
It bypasses the row cache, so that it evicts nothing.

**Wrong guess:** that acknowledged rows are in the store. `ANALYZE` right after a load counted 3,109 of 60,000 rows, because
the commit was still being applied. The sampler now waits for the earlier commits, as a reader does.

## Costs and the search

`JoinGraph` is the logical plan, and `JoinOrder` the choice; neither has operators. The search is dynamic programming over left-deep
orders, which keeps fewer sets of each size as the tables get more, so one algorithm serves 2 to 128 of them. It also
costs a semi-join that comes first as its distinct keys, a broadcast of any small table, and reading one table in the order of a `LIMIT`.
The constants in `costs.h` are rough ratios from the executor's own thresholds, not a calibration.

The join operator still changes from lookups to hashing by the rows that it sees. So the planner never
replaces a lookup with a plain scan, only with a better index: a wrong estimate then costs a factor, not a table.
For the same reason a table of up to 1,000 rows keeps the index that the assumptions choose.

## Plans that statistics did not fix

- **Each loop sent a whole page.** For the queue, 6 loops each read 128 rows from about 110 shards, to lock 10. Now a loop sends its share
  plus three standard deviations and marks its last row. The merged page is complete up to the first mark, so skew costs another page and never a row.
  A smaller page for all was rejected: consumers that hold their rows would always need a second one.
- **Many keys on all shards** either sought each key on each shard or read the whole table. The scan now reads the index
  from the first key to the last, and changes to seeks if it passes too many entries.
- An `OR` of bounds gives a key range, `LIMIT` moves below a grouping by the first table's key, and several extremes read one index each.

## Measurements

Medians in ms of 7 alternating runs (5 for the last six), after 0.7 s of warm-up. Tessera had 3 workers of 2 threads and 2,048
shards, and 500,000 orders. The machine had a load average of 50 to 100 on 32 cores, so only large ratios mean anything.
"Before" already skips shards without keys. The last column names what changed
in the plan; the changes were not timed one by one.

| Query | Before | After (worst run) | PostgreSQL | Change |
|---|---|---|---|---|
| Page by offset | 35 | 29 (34) | 1.3 | Shared page |
| Page by row key | 8.6 | 7.9 (11) | 1.2 | |
| Page by expanded key | 22 | 3.5 (7.0) | 16 | Key range |
| Page of a rare status | 3.5 | 6.4 (9.9) | 1.4 | |
| Page of a common status | 50 | 6.5 (8.9) | 1.2 | Index |
| Page with a joined filter | 111 | 13 (18) | 3.5 | Join order |
| Page with counts | 159 | 12 (17) | 1.1 | `LIMIT` below the grouping |
| Two indexed filters | 5.7 | 2.2 (6.3) | 0.9 | |
| 3 tables by e-mail | 93 | 2.7 (8.7) | 1.7 | Join order |
| 4 tables by SKU | 216 | 21 (30) | 2.7 | Join order |
| 6 tables for a day | 26 | 14 (18) | 16 | Join order |
| Revenue of a category | 23 | 22 (38) | 16 | |
| Revenue by category | 231 | 73 (102) | 124 | Broadcast |
| Recent totals | 39 | 5.1 (5.7) | 3.4 | Index |
| Unpaid recent orders | 11 | 8.8 (13) | 8.3 | |
| VIPs without a dispute | 3.8 | 4.6 (5.0) | 5.7 | |
| Buyers of a product | 398 | 5.5 (6.5) | 2.3 | Semi-join first |
| `min` and `max` | 17 | 4.0 (4.4) | 0.8 | One index each |
| `DISTINCT ON` | 5.4 | 6.9 (7.8) | 3.7 | |
| Grouped subquery | 10 | 10 (17) | 28 | |
| Latest 50, joined | 13 | 5.6 (6.1) | 2.2 | Shared page |
| `EXISTS` for 500 rows | 19 | 11 (16) | 47 | Skipping scan |
| `LATERAL` for 200 rows | 15 | 6.2 (10) | 6.9 | Skipping scan |
| `OR` of two keys | 1.4 | 1.7 (2.9) | 0.5 | |
| 10,000 pairs | 143 | 177 (259) | Error | |
| Queue, 8 clients (tps) | 744 | 1,224 (609) | 5,712 | Shared page |

A later run compared sizes, with 2 s of warm-up. Each cell has Tessera's figure and PostgreSQL's.

| Query | 500,000 orders | 5 million |
|---|---|---|
| Latest 50, joined | 6.1, 1.3 | 18, 1.5 |
| `EXISTS` for 500 rows | 9.1, 38 | 9.1, 8.1 |
| `LATERAL` for 200 rows | 10, 7.0 | 11, 6.6 |
| `OR` of two keys | 1.4, 0.5 | 14, 0.9 |
| 10,000 pairs | 154 | 160 |
| Queue, 8 clients (tps) | 408, 1,948 | 396, 2,103 |

The two that grew cost what a visit of every shard does. The likely cause, which was not confirmed, is that the workers had no complete
key directory for the larger indexes. A first comparison without warm-up had that floor of about 20 ms in most queries.
After the marketplace mix, with prepared and with simple statements, no table had been sampled.

## Not built

Plans for particular parameter values, statistics of expressions or of several columns, bushy joins, and a merge of a loop's shards,
without which a large `OFFSET` reads several times its rows.
