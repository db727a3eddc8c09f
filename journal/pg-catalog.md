# System catalogs

## Problem

psql, `pg_dump`, the drivers and the ORMs sent 161 distinct catalog queries in the client tests, as
recorded in PostgreSQL's statement log. They use about 60 catalogs, with correlated subqueries,
recursive `WITH`, arrays and set-returning functions. Matching their text would not survive a client
upgrade, so the catalogs have to be relations that the ordinary executor reads.

## Stored or computed

| Option | Verdict |
|---|---|
| Store the catalogs as tables that DDL maintains | Every DDL statement would write a second copy of its descriptor, and the two could diverge. Not built. |
| Compute the rows from the descriptors | Chosen. DDL knows nothing of the catalogs. |

The views are also C++ rather than SQL over the catalogs. PostgreSQL's `information_schema.columns`
is a join of eight relations, and computing its rows directly is shorter and needs no join.

## regclass

Its output needs the catalog, but output functions are synchronous and also run on workers.

| Option | Verdict |
|---|---|
| An integer, named when the result is encoded | `array_agg(x::regclass)`, `format` and `COPY` would each need the lookup too. Not built. |
| The value holds the OID and the name, as in CockroachDB | Chosen. Only a cast *to* the type is a session call; everything after it is a pure function. |

## Printed definitions

Descriptors store a fully quoted text, and bound expressions have lost their constants to folding.
The deparser therefore walks the syntax tree and binds each operand only for its type. The tests
have PostgreSQL plan the original and the printed text, and compare the two plans.

libpg_query's deparser was not tried for this: it knows no types, and ORMs parse
`'x'::character varying` and `nextval('s'::regclass)`.

Wrong guesses:

- Hashed OIDs for enum labels seemed harmless, but SQLAlchemy 1.4 orders labels by OID.
- `pg_dump` prints `IN` as `= ANY (ARRAY[...])`, so a restored constraint has a syntax that the
  original did not have. The first deparser printed that one differently.
- A view that groups by a primary key needs a `pg_depend` row for that key, or its dump restores
  before the key exists. The row is found by binding the view without the key.

## Speed

1,000 tables of 10 columns, on a machine with a load average of 40 to 60, so only large differences
count. The last row is from `bench/run sql/catalog_queries`, and the others from psql's `\timing`.

| Change | Query | Before | After |
|---|---|---|---|
| Reuse decoded descriptors and the snapshot | `'t5'::regclass` | 25 ms | 3.5 to 4.7 ms |
| Ask the catalog's shard for a digest instead of the listing | `'t5'::regclass` | 3.5 to 4.7 ms | 0.9 to 1.4 ms |
| Keep a table's rows in the snapshot | One table's columns | 63 ms | 6 ms |
| Write only the requested relation's rows at first | DDL, then one table's columns | 46 ms | 16 ms |

PostgreSQL takes 0.1 ms for the cast and 0.9 ms for the last row. What remains there is listing the
descriptors and building the snapshot, which could be incremental. Whole-catalog queries and
`pg_dump --schema-only` take between half of PostgreSQL's time and about the same.

A cache that trusts the invalidation broadcast for a second would avoid the digest's round trip. It
was rejected: a migration that waits for a lock gets it before the broadcast arrives, and would then
miss the tables that the lock's holder has created.

Session calls suspend the evaluator with an exception. Catalog functions skip that once the
statement has its snapshot. This and the lookups by sorted column were there from the start, and
were not measured separately.
