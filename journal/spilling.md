# Spilling

## Problem

Operators kept all rows in memory, and a statement failed with 53200 past 2 GiB. A join of two large
tables that are not colocated, a large sort or a cursor could therefore not run at all, and below the
limit each such statement could take 2 GiB of a shared process.

## Design

Only this design was built; the alternatives were reasoned about and not measured.

- **One container.** A `RowSpool` holds encoded rows in blocks, each in memory or in a file. Sort runs,
  hash partitions, `WITH` results, `DISTINCT` aggregate inputs and cursors all use it.
- **An operator handles a partition by creating itself again,** with a spool as its input. There is no
  separate code for the second pass and no depth parameter: each partitioning draws a new hash seed,
  and each level keeps at least one key, so it ends.
- **Aggregates spill input rows, not states.** The groups in memory stay and keep accumulating, and
  rows of other groups are written with their evaluated key. That keeps the order of rows within a
  group, which `string_agg` shows, and needs no `combine`.
- **A partial aggregate never spills.** It outputs its groups and starts again, because the coordinator
  merges duplicates anyway.
- **`DISTINCT` sorts its spilled rows by their ordinal,** because `DISTINCT ON` relies on the input order.
- **A join that partitioning does not shrink runs in chunks,** with the passes that lookups already had.
  A full join cannot, and keeps the hard limit.
- **Joins are repartitioned on the coordinator's disk, not between workers.** That bounds memory with no
  new messages, but one thread does all the work. Broadcasting a small side is not built either.
- **Files are unlinked when they are created,** so errors and crashes need no cleanup code, apart from
  emptying the directory at startup. Closing one runs on a pool thread, because it frees the blocks.
- **The budget is per statement.** An operator spills when the statement is over it and the operator has
  a sixteenth of it; without that floor, one large operator would make the others write single rows.

## Measurements

Medians of three alternating runs in ms, on 1 million rows with a 32-byte text, at a load average of about
70 on 32 cores. PostgreSQL 15 has its default parallel workers, and its `work_mem` is per operator and process.

| Query | `256MB` | PostgreSQL | `4MB` | PostgreSQL |
|---|---|---|---|---|
| Sort by the text | 844 | 723 | 1,882 | 471 |
| `GROUP BY` the text | 537 | 1,350 | 1,561 | 1,001 |
| Self-join, not colocated | 1,063 | 588 | 1,352 | 460 |
| `count(DISTINCT)` | 997 | 788 | 2,870 | 943 |
| `EXCEPT` | 1,060 | 1,541 | 2,276 | 1,560 |
| `ROLLUP` of two keys | 154 | 421 | 144 | 758 |

The worst gaps of an earlier run were the sort in memory (1,655 ms) and the spilled `count(DISTINCT)`
(4,822 ms). Sort entries now hold the first 8 bytes of the key, and spilled `DISTINCT` rows are only sorted
back where the order matters. The spilled sort did not gain (1,759 before); a likely cause is that each
16 KiB block waits for a pool thread, with no read-ahead.

## Long calls

`repeat('a', 100000) LIKE '%' || repeat('a', 30000) || 'b%'` blocked a worker's loop for 2.0 s, and
`regexp_replace` over 20 MB for 2.0 s; the lease lasts 1 s. In that series of queries the coordinator
also lost a worker's connection. Sizing batches by time cannot help with one row.

A list of expensive functions would move every use of them off the loop and still miss large stored
values. Instead the evaluator throws when a call's arguments exceed 256 KiB, or the product of two
exceeds 2^25, and the operator continues its batch on a pool thread. Scans, filters, projections,
sorts and aggregates did that first. Writes and joins followed once their steps were separated from the
state that the loop owns: an update computes and checks its row in one step, which remembers whether it
has assigned the values, and writes it afterwards. An increment decides inside a callback that cannot
suspend, so a long call sends its row to the ordinary update. Index expressions, window functions and
expressions with correlated subqueries still run on the loop.

## Streaming cursors

A cursor now owns a suspended portal, and so inherits its rule: a plan with one request can be suspended,
and any other runs to its end first, because a later request would get a later statement's snapshot.
