# Differential tests

## Problem

The generator used four fixed tables, so it reached no index, view, reference table, array, JSON value or
enum, and its Python driver converted results more slowly than the servers produced them.

## Design

Column names stay fixed, so the query generator needs no type system. Types, column order, keys, indexes,
dropped columns, views, the distribution and the moment of distributing all vary, with a new schema for
every 300 seeds. Some modifications commit, so indexes are also tested after changes.

Interleavings are generated by running random statements on PostgreSQL, which tells which ones wait.
The resulting scenario is then replayed on both servers like a handwritten one.

## Findings

The first 870,000 statements had no wrong answer from Tessera, and 3 seeds with a difference:

- Two, and one more in an earlier run, were PostgreSQL 15's. With `WHERE a = 3 GROUP BY CUBE (k, a) ORDER BY a`,
  or two keys that are the same column, it omits the sort by a key that a grouping set has made NULL, and
  returns rows that violate the `ORDER BY`. The generator now makes such keys distinct expressions.
- One was the generator's: a deliberate mistake had replaced a window's last sort key, so the result was
  not determined.

The next run compared 1,000,456 statements with no difference: 975,097 results and 25,359 errors, with
`TESSERA_QUERY_COUNT=125000` and the first seeds 3000000 and 4000000. It skipped another 5,588, which are
full joins that PostgreSQL cannot plan or correlated `WITH` queries with several references. Tables have
under 20 rows, so spilling and the join's method changes are covered only by their own tests.

sqlsmith ran 30,000 statements with no crash or internal error, of which 11,802 succeeded. Most others
call a type's input function by name (42883), which `pg_proc` lists, or use unsupported SQL. The test
removes `TABLESAMPLE`, which three quarters of the statements have.

The interleavings found two differences in which Tessera waits and PostgreSQL fails at once. Both are
listed in [sql.md](../docs/reference/sql.md), and the generator avoids them: an `UPDATE` whose new row violates a
constraint, and an `INSERT` of an existing key, when another transaction has locked that row.

## Combined features

Handwritten scripts that combine indexes, foreign keys, enums, views, escrow columns and DDL, racing sessions
with invariants, and 216 pairs of conflicting statements found two faults. `ON CONFLICT DO UPDATE` through a
view changed a row that the view hides. `CREATE INDEX CONCURRENTLY` never ended once a row had moved between
shards ([indexes.md](indexes.md)). A suspicion that the backfill follows appended rows forever was not
confirmed: group commit leaves gaps in which it finds the end of the shard.

The first test of a colocated join against a prepared write passed without the fix, because the snapshot
round already waits for prepared transactions. The write must prepare after its shard has answered that
round, and commit before the last shard answers.
