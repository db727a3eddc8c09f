# A catalog keyed by OID

## Problem

The [first catalog](catalog.md) had one row for each name, and entries referred to each other by name. A rename therefore rewrote
and locked every user, and deadlocked with inserts into a referencing table. `CREATE VIEW` wrote the list of dependents in its
table's entry, so `REVOKE` waited for it. Plans had the names of sequences, so `nextval` could advance the sequence that had taken
a name. Triggers, policies and overloaded functions would each have repeated these bugs.

## Design

[catalog.md](../docs/internals/catalog.md) describes the result. The options that were considered:

| Question | Options | Choice |
|---|---|---|
| Lookup by name | Two reads and a check of the name; a copy of the descriptor in the name's row; a join | The join at first, as one request at one snapshot. It [waited for unrelated DDL](bugs/ddl-in-doubt-blocks-lookups.md), so the two reads replaced it. |
| A new dependent beside `DROP` | Rely on `ACCESS SHARE`; lock the referenced row | `FOR KEY SHARE`, as for a foreign key. Types have no table lock, and DDL revokes that of an unreachable coordinator. |
| Who writes dependency rows | Each command; the store, from the descriptor | The store. Seven calls that added or removed dependents were deleted. |
| `nextval('name')` in a statement | Resolve it in the binder; resolve it before each execution | Before each execution. No shard checks a sequence, so a plan with its OID would need the same lookup. |
| Descriptor types | A class for each kind; one class with a variant | The variant. 230 files name the class, and the planner treats tables and views alike. A table's fields are still direct members. |

The compiler of queries keeps its own loop over all of a statement's names, whose fast path sends no request. The first wait of DDL
for `ACCESS EXCLUSIVE` or for writers also keeps its own code: `resolve_and_lock` would add two lookups for each relation.

## Bound expressions

[Stored text](stored-expressions.md) was bound again by each release. The bound form uses the node encoding of plan fragments.
A field beside each text was the first idea, but DDL plans queries over descriptors that it is still changing, and each place that
changes a type would have had to clear that field. The bound form is instead stored under a hash of the text and of the types that
it uses. An outdated form is then never found. Domains were added at the same time, and inline their constraints into
expressions; including the domain's definition in the hash covered `ALTER DOMAIN`.

Views remain text. The binder therefore keeps two rules for views of 0.2: a cast of a column whose type has changed, and a second
attempt for `IN` lists.

## Upgrade

One transaction converts all rows and deletes the old ones. Converting each database at its first DDL, as was done for 0.1, had needed
code for unbound text in the binder and in the system catalogs, which is now deleted.

A directory with 2,000 tables (8,004 entries) took about 1.2 s in the development build. A coordinator was killed 0.7 s into the
conversion; the next one repeated it, and the schema dump equalled the earlier one in all 148,035 lines.

## Measurements

`bench/run sql/catalog_queries --tables 2000`, development builds before and after, 3 workers on 4 cores of a machine with a load
average near 95. Two alternating runs; the figures for DDL are the least of 101 executions, and those for queries are medians.

| Statement | Before (ms) | After (ms) |
|---|---|---|
| `CREATE TABLE` with a serial column, two indexes and a foreign key | 4.7, 4.4 | 4.5, 4.5 |
| `CREATE VIEW` | 1.9, 1.8 | 2.0, 1.9 |
| `ADD COLUMN` of an enum, with a default | 2.6, 2.6 | 3.0, 3.1 |
| `CREATE INDEX` | 2.3, 2.2 | 2.3, 2.2 |
| `RENAME` of a table | 3.6, 3.5 | 2.7, 2.6 |
| `DROP VIEW` | 2.5, 2.4 | 2.2, 2.1 |
| `DROP TABLE` | 3.9, 4.2 | 4.6, 4.4 |
| `ALTER TYPE ... ADD VALUE` | 19.7, 17.7 | 1.7, 1.9 |
| `DROP TYPE` | 13.8, 12.8 | 0.9, 1.0 |
| `'t1'::regclass` | 3.2, 2.8 | 2.2, 2.1 |
| All of `pg_attribute` | 40, 38 | 40, 46 |
| The columns of one table, directly after DDL | 25, 25 | 28, 47 |
| `pg_dump` | 5,932, 6,061 | 6,137, 5,981 |

Changes of a type no longer read the whole catalog. `DROP TABLE` locked each entry three times; one of those requests was removed
after these runs.
