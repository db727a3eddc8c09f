# Joins and nested queries

## Problem

A join of a few rows has to cost a few lookups, and a join of large tables has to cost a scan of each.
There are no statistics, and a cached plan must not depend on parameter values, so the planner cannot
tell the two apart.

## Design

Only this design was built; the alternatives below were reasoned about and not measured.

- **The join chooses its method while it runs.** It buffers left rows and publishes their keys as a
  *key set*. The right side has an ordinary `key IN (set)` condition, so shard pruning, key ranges and
  pushdown into subqueries apply without code of their own. Past 1,024 left rows, a lookup join also
  reads 8 right rows for each left row, and becomes a hash join if the right side ends. Without a usable
  key, both sides are buffered alternately, and the one that ends first is hashed. Separate hash and
  lookup operators would need a row estimate.
- **One operator serves both roles.** A `Pipeline` tracks the columns that determined each row's shard.
  A join on such a column of each side stays on the workers, and so do the operators above it.
- **A correlated subquery suspends the evaluator like a session function.** That is correct in every
  clause, lazy `CASE` branches included. Decorrelation is then only an optimization.
- **`UPDATE ... FROM` sends keys back,** each with the other tables' values, so the worker's existing
  lock and recheck apply. A worker cannot run a subquery again, so a changed column that one used gives
  40001 instead of a lost update.
- **`DECLARE` reads its whole result.** A request gets the snapshot of the session's current statement,
  so a suspended plan with further requests would mix snapshots. A protocol portal with a row limit
  buffers for the same reason. Streaming needs a snapshot per execution in the transaction driver.

## Measurements

Medians in ms, alternating with PostgreSQL 15, on the test fixture's cluster at a load average of 40 to
75 on 32 cores. The tables have 100,000, 500,000 and 1,000 rows. Each cell has two sessions' medians,
from before and after the change below, of 200 runs for the first three rows and of 3 for the others.

| Query | Tessera | PostgreSQL |
|---|---|---|
| One table, by key | 0.20, 0.30 | 0.16, 0.19 |
| Colocated join, by key | 0.14, 0.52 | 0.09, 0.31 |
| The same, and a lookup in a third table | 0.49, 1.35 | 0.20, 0.57 |
| Colocated join of all rows | 150, 165 | 75, 114 |
| 500,000 rows with the 1,000-row table | 136, 141 | 53, 51 |
| Join on a column that is not a key | 124, 220 | 129, 129 |
| `EXISTS` for all rows | 129, 138 | 54, 60 |
| Correlated `sum` for 5,000 rows | 226, **24** | 26, 26 |
| `rank()` over 500,000 rows | 296, 356 | 418, 482 |

The worst gap was the correlated aggregate, with one round trip per outer row. Turning it into a left
join with a grouped subquery closed it. The next is the join with a small table, where every row of the
large one travels to the coordinator; sending the small one to the workers is not built.

Point statements allocate as often as before in `executor_benchmark`. Its times and those of
`planner_benchmark` varied twofold between three alternating runs of each version, with overlapping
ranges, so a change of a few percent would not have shown.

## Lookups for most of a table

A lookup join changes to a hash join only after its lookups have cost as much as the whole table. Joining 30,000 customers with their 300,000 orders
thus made 8 requests for 497,000 orders, and took 487 ms, against 175 ms for a forced hash join (`-O2`, single runs on a loaded machine). The planner now
chooses the hash join at once if at least 16,384 left rows are expected, and their lookups would cost more than the table. That takes one request for 300,000 orders.

## Mistakes

- 60,000 generated statements gave no mismatch with PostgreSQL, but their tables have under 20 rows and
  never reach the method changes. Reading the code found that the restricted and the unrestricted run of
  a right side would share the key sets of a join inside it. Such a side now only uses lookups.
  Another 18,000 statements, with the join's row thresholds lowered to 3 or less, gave no mismatch.
- A recursive reference on the nullable side of an outer join was accepted. A handwritten case found it.
