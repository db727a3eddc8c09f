# MERGE

## Problem

The source and the target are usually on different shards, and the action depends on the target row's newest version. After a lock wait,
PostgreSQL selects the clause again, and treats a row that was deleted or no longer matches as unmatched.

## Options

| Option | Result |
|---|---|
| Rewrite it as three modifying `WITH` queries | Each one rechecks only its own condition, so a concurrently changed row loses its action instead of getting another. Not built. |
| Start the statement again after any concurrent change | Always serial, but a hot row doubles the cost, and a statement whose trigger has written cannot start again. Not built. |
| Select the clause on the worker | One round trip less, but subqueries, triggers and a second set of write operators would have to follow. Not built. |
| Join, lock, then pass the rows to the existing writes | Chosen. |

## Decisions

- All clauses with the same action become one modification whose values are a `CASE` over the clause's index. A statement then has at most three
  writes, and `UPDATE OF` triggers see the union of the columns, as in PostgreSQL.
- 21000 comes from the worker, which knows whether the statement has written a row. A set on the coordinator would grow with the statement, and would
  be wrong after a trigger has skipped the first action. A chunk ends before a repeated target, so the worker also decides within a chunk.
- A row without an action is not locked.

## Cost

Merging 200,000 rows into 200,000 that are not colocated, half of them new, took 3.4 s of server CPU time, against 2.0 s for an `UPDATE ... FROM` with
an `INSERT`, and 0.63 s in PostgreSQL (one run, a development build on a loaded machine). The profile is flat. A matched row is read three times:
by the join, the lock and the write. Eight clients that merged into ten rows, with a clause that depends on the row, kept all sums in 1,600 statements.
