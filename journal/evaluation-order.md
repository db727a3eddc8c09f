# The order of calls and of joined rows

## Problem

Operators exchange batches, and joins choose their method from the rows that they have read. PostgreSQL streams single rows, and programs
depend on that. Comparisons with PostgreSQL 15 showed three kinds of differences:

- `WHERE pg_try_advisory_lock(id) ORDER BY id LIMIT 1` locked every row, because the filter ran below the sort. It failed with 54000 at 20,000 rows.
- `unnest(...) LEFT JOIN` returned the matched rows first, which misaligned `array_agg`. `EXISTS` lost the order of a sorted subquery.
- Window arguments were projected below the window. `first_value(a / b)` failed for an unused row, and volatile arguments ran too rarely.

The earlier remedy compared the sequence and setting names of calls, and left batches only where two names matched. The body of a user function
has no such names.

## Calls

A function declares a `StateAccess`, whose default is opaque: it reads and changes everything. Every plan node above a call with side
effects returns single rows. The exception is a tree whose only such call is `nextval`, with no other call above it.

| Option | Result |
|---|---|
| Always filter after the sort | Rejected. Without an index PostgreSQL calls the function for all rows, and sequence values show that. |
| Filter within the existing join of sorted chunks | Wrong. The generated test found that the calls depend on the chunk size: 16 instead of 48. |
| Move `ORDER BY` into the `FROM` item whose index provides it | Chosen. One rewrite serves tables, views, joins and `LATERAL`, because joins now keep that order. |
| Also read every join's left input row by row | Rejected. One `pg_advisory_xact_lock` in a one-row subquery would cost a lookup for each joined row. It is done below a `LIMIT` or another call. |

## Joins

A pass that would index the left chunk now buffers and indexes its matches, and streams the chunk. The right side still reads only the chunk's keys.
A semi-join keeps its left index, and outputs the matched prefix as it grows, so `LIMIT` still ends an unbounded right input.

Numbering the left rows and sorting the result is simpler, but makes a cross join under `LIMIT` quadratic. It is used only
for partitioned joins. A spilled join without keys is a nested loop over a file instead.

An ordered item starts the join only if it is first in `FROM` or explicitly sorted. Starting with every function or `VALUES` list would make
`events JOIN (VALUES ...) LIMIT 10` read all matching events.

## Windows

Rewriting value functions into "select the columns, then project" had fixed some cases and broken others. The operator now evaluates the
arguments, and can suspend. Operands are still projected on the workers if that cannot be observed.

## The select list

A second comparison, of 118 handwritten queries, found five differences that no choice of plan explains:

- Set-returning functions ran before the sort, so `generate_series(nextval('s'), 5) ... ORDER BY id` gave its values to other rows.
- PostgreSQL evaluates the outputs beside a set once more when the set ends, so `nextval` skips a value for each input row. A refusal
  would have broken working statements. The operator outputs an end row instead, which a filter removes after the projection.
- A volatile expression above a sort takes the value of an equal sort key, and equal window calls merge below it.
- Volatile sort keys run in the order of the select list, not of `ORDER BY`.
- `WITH TIES` computes the row that ends the ties.

Two more depend on PostgreSQL's plan. It ignores the volatility of a correlated subquery, and postpones one only if it costs over ten
operators, so the planner estimates that cost. A refusal would have hit every volatile stored function in such a subquery. An
incremental sort reads 32 rows or its bound, then the remaining ties and one row. That is copied for a plain `LIMIT`; other forms sort all rows, which
is PostgreSQL's other plan.

Calls in `WHERE` below grouping, `min`, `DISTINCT` or a keyed window [stop early](bugs/calls-below-combined-clauses.md) if an index provides the order.

## Cost

Development builds, three workers and one coordinator on four shared cores, 200,000 rows. Milliseconds, as the range of three alternating runs.

| Statement | Before | After | PostgreSQL |
|---|---|---|---|
| Lock the first job in key order | over 8,000 | 1.6 to 13 | 0.4 to 0.8 |
| Sorted subquery, left join, `LIMIT 10` | 103 to 129 | 1.6 to 3.0 | 0.7 |
| The whole left join | 360 to 371 | 394 to 584 | 285 to 331 |
| The same with `work_mem = 1MB` | 396 to 460 | 606 to 666 | 223 to 259 |
| `unnest` of 3 values with 60,000 unindexed matches, `LIMIT 10` | 16 to 49 | 43 to 55 | 0.6 to 1.0 |
| A join above one advisory lock, which now passes single rows | 278 to 346 | 451 to 546 | 169 to 179 |
| `lag(v / 2)` and `sum(v * 2)` in a window | 369 to 453 | 326 to 392 | 285 to 339 |
| Insert 100,000 rows with a serial default | 233 to 287 | 255 to 309 | 230 to 312 |
| The same from a subquery that calls `nextval` | 284 to 429 | 409 to 554 | 282 to 362 |
| The same with that `nextval` in the select list | 373 to 400 | 442 to 470 | 328 to 390 |

The first two inserts have six runs. The first takes 110 ms of the coordinator's CPU time in both builds. The others take about 0.4 µs more
for each row, because the two calls could use one sequence and therefore alternate. The second took 2.4 s at first, because a session cached
only the sequence of its last call. It now caches eight.
