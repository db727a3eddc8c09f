# Conformance with PostgreSQL 15

Release 0.1 gave wrong results that its random queries never generated, and reported valid SQL as
misspelled.

## Subqueries with side effects

Uncorrelated subqueries ran before the statement, so `setval` in an untaken `CASE` branch reset its
sequence.

- Running every subquery at its first use is PostgreSQL's rule. Here it would move each filter with a
  subquery to the coordinator, and `WHERE id = (SELECT ... FOR UPDATE SKIP LOCKED)` would scan the table.
- We defer only a subquery that has a side effect and might not be reached. It becomes a subplan
  without arguments, whose result is cached. Clauses that cannot suspend, such as `LIMIT` and
  `ON CONFLICT`, refuse it.

The first version counted everything after `1 = 1 AND` as conditional, which would have made such
queue statements scan. Neutral constants are now ignored.

## currval in RETURNING

Writing one row at a time would be exact, but costs a round trip per row. The binder instead replaces
`currval` with the column that stores the row's `nextval`, and refuses statements without one.

## gen_random_uuid

It shared a SplitMix64 state with `random()`. A cipher keyed by the statement's seed would be only as
secret as the event loop's generator, so it calls OpenSSL's `RAND_bytes`. That is outside the runtime's
interfaces: a simulation that calls the function does not replay.

## Missing built-in objects

A list written by hand had about 100 names and 10 prefixes. `tests/sql/test_builtin_objects.py` now
prepares a statement for each function, operator, cast, type and catalog column of PostgreSQL. The lists
come from that comparison, and are consulted only after resolution has failed.

## PostgreSQL's regression tests

We ran `src/test/regress` of REL_15_STABLE statement by statement on Tessera (one worker, 8 shards) and
on Debian's PostgreSQL 15, and compared command tags, unordered rows and SQLSTATEs. A statement that
Tessera refused with 0A000 was not sent to PostgreSQL, which keeps the states equal. Many equal errors are
therefore about an object that neither has. The distributed runs distribute each table by its first
column. We omitted `EXPLAIN`, statements with psql variables, writes to catalogs, and the files
`privileges`, `password`, `subscription`, `tablespace`, `stats`, `infinite_recurse`, `psql*` and
`collate.*`. That leaves 38,864 statements.

| Version | Tables | Equal result | Equal error | 0A000 | Other rows | Only Tessera fails | Only PostgreSQL fails | Other SQLSTATE |
|---|---|---|---|---|---|---|---|---|
| 0.1 | Plain | 17,216 | 9,585 | 10,432 | 295 | 758 | 93 | 485 |
| Fixed | Plain | 17,297 | 9,873 | 11,061 | 246 | 223 | 57 | 107 |
| 0.1 | Distributed | 17,169 | 9,565 | 10,463 | 331 | 758 | 93 | 485 |
| Fixed | Distributed | 17,247 | 9,853 | 11,092 | 285 | 223 | 57 | 107 |

Neither version crashed. Most other rows are catalog contents, printed definitions, or results that
depend on an unspecified row order. Three `FULL JOIN` results looked like a bug in our planner, but
the extra rows satisfy the `WHERE` clause.

## A second run

A new runner follows the same method with plain tables, and splits the files into 38,807 statements.

| Version | Equal result | Equal error | 0A000 | Other rows | Only Tessera fails | Only PostgreSQL fails | Other SQLSTATE |
|---|---|---|---|---|---|---|---|
| fd766c2 | 17,760 | 10,351 | 10,143 | 230 | 173 | 54 | 96 |
| 53afe3c | 17,780 | 10,338 | 10,167 | 236 | 162 | 48 | 76 |

About 50 of the second row's differences are new: they query `pg_locks`, which had given 0A000, or follow
from a query that compares its `transactionid` with an `xid`.

We read every result of the first row that differs without involving a catalog. Most depend on the order
of window peers or on the clock. For `AND CHAIN` after an error, Debian's server differs from the expected
output of the test itself, which Tessera matches. Two more differences are kept because Tessera's result is
the exact one: PostgreSQL rounds an ISO interval field of more than 15 digits to a `double`, and its
`trim_array` overflows at the lowest subscript and trims nothing.

## Classification of the differing rows

A third run, against Debian's 15.20 and without `VACUUM`, had 38,747 statements: 17,750 equal results, 10,337 equal errors,
10,165 times 0A000, 246 other rows, 120 failures only in Tessera, 55 only in PostgreSQL, and 74 other SQLSTATEs. A model
classified the 246 by their text and read those outside the first row of this table. None is a wrong value of a user's data.

| Statements | Difference | Verdict |
|---|---|---|
| 82 | Printed definitions of views, rules and indexes | Other spelling and layout; system views have none |
| 53 | Catalog rows of built-in types, functions, operators, settings and foreign key triggers | They describe another implementation |
| 34 | Window peers, `DISTINCT ON` and JSON aggregates without a complete `ORDER BY` | SQL leaves the result open |
| 25 | TOAST tables, relation sizes, `pg_stats` and `log_cnt` | Storage and sampling differ |
| 21 | `pg_locks` lacks views and indexes, and shows other modes for some DDL | Locking differs |
| 10 | Transaction ids, OIDs and the name of a temporary schema | Arbitrary |
| 7 | `reloptions` is sorted by name, and omits an index's `fillfactor` | The order is arbitrary, and that option has no effect |
| 6 | Transaction modes after an error and `AND CHAIN` | As above, Debian's server differs from the expected output |
| 3 | `FULL JOIN` with a filter on `COALESCE` | Debian's server omits rows that satisfy the filter |
| 2 | `enumsortorder` has integers instead of fractions | The order is the same |
| 2 | `COPY FREEZE` is accepted in a later subtransaction, so its rows are committed | Tessera does not need that restriction |
| 1 | `trim_array` at the lowest subscript | PostgreSQL overflows |

With distributed tables, 39 more statements differ, all by the order of rows without `ORDER BY`.
One of the 120 failures was a [hang](bugs/lock-of-circular-views-hangs.md).

Four constructs that PostgreSQL refuses stay accepted (K17): a new enum label before its commit, mixed `"C"` and `"POSIX"`,
`trunc('1.5')`, and `1 / 0` in an untaken `CASE` branch. The manual has described each as working, so a refusal would break
programs that follow it, and restores of stored definitions that contain one of the last three.

## The regression files for routines

We ran `plpgsql`, `triggers`, `create_function_sql`, `create_procedure`, `rangefuncs`, `polymorphism`, `rowtypes`, `domain` and the 13 files of
`src/pl/plpgsql` by the same method, and also compared notices and the names and types of columns. Each file had a new database with small
substitutes for the shared tables. Aggregates with `BASETYPE` were rewritten to the current syntax. We omitted the statements about
`rngfunct2`, whose creation crashes Debian's server. That leaves 4,570 statements.

| Version | Tables | Equal result | Equal error | 0A000 | Other rows | Other notices or columns | Only Tessera fails | Only PostgreSQL fails | Other SQLSTATE |
|---|---|---|---|---|---|---|---|---|---|
| eb1e760c | Plain | 3,138 | 885 | 413 | 22 | 20 | 27 | 45 | 20 |
| Fixed | Plain | 3,146 | 887 | 423 | 19 | 19 | 12 | 45 | 19 |
| eb1e760c | Distributed | 3,135 | 883 | 421 | 21 | 20 | 26 | 44 | 20 |
| Fixed | Distributed | 3,138 | 885 | 430 | 21 | 21 | 12 | 44 | 19 |

Tessera had no crash and no internal error. The fixes concern [unread arguments](bugs/inlined-function-evaluates-unread-argument.md),
[the row of a function](bugs/function-row-loses-result-type.md), [a procedure's row](bugs/procedure-misreads-row-constructor.md),
[transition tables](bugs/modification-ignores-transition-table.md) and [system columns](bugs/system-column-of-record-is-undefined.md).
These differences remain with plain tables. Distributed ones add only other orders of rows, and refusals for a distribution column.

| Statements | Difference | Verdict |
|---|---|---|
| 12 | Printed definitions | Other spelling and layout |
| 12 | An `UPDATE` whose function alters the column's type gives 55006, and the next query shows the old row | A refusal |
| 13 | `plpgsql.extra_warnings` gives no warning | Documented |
| 3 | Notices with the output of `EXPLAIN` | Other plans |
| 2 | A variable stays readable after `ALTER TYPE` | PostgreSQL fails to read it |
| 2 | The order of `BEFORE` triggers' rows, and the rows after a `DELETE` that gives 27000 only in PostgreSQL's order | SQL leaves the order open |
| 3 | A constant `1 / 0` in a new SQL body or for an `OUT` parameter, and a body's row with too many fields | Tessera fails earlier, or for an unused value |
| 1 | `f.longname` for the call `longname(f)` | 42703; not implemented |
| 2 | An array function on `pg_stats`, and a column that only Tessera had already added | Other catalog types; a consequence |
| 45 | Mostly polymorphic aggregates whose functions do not fit, and records that Tessera converts | Only PostgreSQL refuses them |
| 19 | Other SQLSTATEs, including a handler for `query_canceled` | Both fail |

About 490 statements of our own, with calls that report each evaluation, found [calls beside a deciding constant](bugs/call-runs-beside-deciding-constant.md)
and the rare results in the [known issues](../docs/known-issues.md#wrong-results). PostgreSQL's folding also differs for a volatile call in `IN`, `ANY`, `BETWEEN`, `NULLIF`,
a simple `CASE` or a row comparison beside a NULL literal, after a match in an `IN` list, under `LEFT JOIN ... ON false`, and for a set that a constant makes unused.
Those were not changed, and the fix for deciding constants was undone.

## Collations

A column with `COLLATE "C"` folded letters beyond ASCII. Refusing such columns would have broken schemas
that use them only for ordering. A field in each expression node would have had to be copied through
subqueries, `WITH` queries, variables and views. `DataType` already takes those paths, so it has the
collation, and equality ignores it. The binder chooses an ASCII variant of a function, so plans and workers
know nothing of collations. Mixing `"C"` and `"POSIX"` is an error in PostgreSQL, and is accepted here.

A `name` column gets `"C"` when it is created, and a cast to `name` adds no collation. Deriving it from the
type in every expression would have changed the keys of 0.1's indexes on `lower` of such a column.

## PostgreSQL's isolation specs

122 of the 127 specs of `REL_15_STABLE` ran on undistributed tables beside PostgreSQL 15, through two
coordinators, with `PARTITION BY` removed and at most 60 permutations each (12 if the spec lists none).

| Outcome | Specs |
|---|---|
| Equal results and waits | 40 |
| Equal results, other waits | 5 |
| `SERIALIZABLE` gives 40001 at another step, or to another transaction | 17 |
| 0A000 in a step | 17 |
| The setup did not run, mostly because of functions, types or partitions | 39 |
| Different: `EXPLAIN` output (2), a PostgreSQL bug with partitions that the spec records, a missing partition | 4 |

They found three faults: `ADD FOREIGN KEY` locked its tables in the opposite order (`alter-table-2`), a cycle
through a lock's queue had a victim (`deadlock-soft-2`), and `ALTER SEQUENCE` did not wait for `nextval`
(`sequence-ddl`, one of the five above).

A later run of the specs that differed found no different row or error outside `EXPLAIN`. In `deadlock-hard`,
`deadlock-soft-2` and `timeouts`, PostgreSQL's step is seen waiting until its timeout of 10 ms or its deadlock check.
In `reindex-concurrently` and `drop-index-concurrently-1`, it waits for a reader, which Tessera does not need to.
