# Domains and composite types

## Problem

Ledgers declare amounts and codes as domains, and routines pass rows. Workers have no catalog, and a concurrent
`ALTER DOMAIN` must not admit a violating value.

## Options

| Question | Options | Choice |
|---|---|---|
| What a domain is | A `TypeId` of its own, or an annotation of the base type | The annotation `DataType::domain`. With its own id, routing, key ranges, colocation, foreign keys and each switch on a type would need to unwrap it |
| Where constraints run | In input functions, as in PostgreSQL, or in expressions | Expressions that the binder adds after each conversion and input. The type library then needs no evaluator. Arrays needed the node `kMapArray`, and `VALUE` within `CASE x WHEN` needed a depth in `kLetValue` |
| How a change reaches writers | A lock on the type in each statement, or a copy of the definition in each user | The copy, as for enums. Shards already reject plans of an old table version, so statements pay nothing. The cost is that `ALTER DOMAIN` excludes readers too |
| `ADD ATTRIBUTE` | Pad short values when reading, or rewrite the tables | Rewrite. Values are compared, hashed and routed without their type, so `(1,2)` and `(1,2,NULL)` would be on different shards |
| Expressions that name a changed attribute | Placeholders for fields in stored text, or 0A000 | 0A000, unless the expression still binds |

The risk of the annotation is that a computed value inherits it and skips the check. `NULLIF`, element assignment
and common types copied their operand's type, and now remove the domain. So does the common type of [anonymous records](bugs/copied-record-loses-domain.md).

## Evidence

PostgreSQL's `domain.sql` and `rowtypes.sql` were run on both systems, without their `COPY`, `EXPLAIN` and transaction
statements. 333 of 407 and 132 of 212 statements gave the same rows or SQLSTATE. The others need functions, rules,
ranges, `point`, inheritance or the record image operators, give 0A000, name another error, or are refused only by
PostgreSQL.

With three quarters of the generated columns replaced by domains, 16,000 statements of `test_random_queries.py` equaled
PostgreSQL's.

Written comparisons found three wrong guesses. An insert through a view takes the domain's default before the table's.
A literal for an array of a `char(n)` domain is not truncated by an explicit cast. `SET NOT NULL` must not test with
`IS NULL`, which holds for `(NULL,NULL)`.

PostgreSQL can store NULL in a `NOT NULL` domain, from an outer join or a new attribute, and its dump then fails to load.
`tessera restore` therefore skips domain constraints.

## Random DDL

Random DDL on types, sequences, views and tables, from eight sessions on two coordinators, found what the written cases had missed:

- Dropping a column starts a cascade of its own, which can drop an object that the outer `DROP` still lists. The coordinator crashed.
- An index did not add its types to its table, so only types that the table already used worked.
- `pg_dump` cannot order a table that owns the sequence in its domain's default. `tessera restore` now repeats refused definitions before it loads rows.

## Speed

CPU seconds for a million rows, in one run of the development build on a busy machine:

| Expression | Tessera | PostgreSQL |
|---|---|---|
| Cast to a domain | 0.26 | 0.19 |
| Sum of a field | 0.27 | 0.28 |
| `GROUP BY` a composite | 0.68 | 0.97 |
| Composite to text and back | 2.31 | 1.05 |
| `ARRAY[a, a, a, a]` to an array of a domain | 1.88 | 0.23 |
