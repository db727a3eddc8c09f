# citext, `xmax` and dumps

## citext

Rewriting each comparison to `lower(a) = lower(b)` in the binder would have missed sorts, groups, hash joins, arrays,
index keys and the routing rule. All of those already go through `compare_values`, `hash_value` and the key
encoding, which `char(n)` uses to ignore trailing spaces. citext is one more kind of value there.

Its OID was first 9000. Prisma's driver adapter takes an unknown OID below 16384 for an unsupported built-in type,
so clients now see one just below 2^30.

With an empty `search_path`, PostgreSQL resolves an unqualified `=` on citext to that of text, without an error. A
dump must therefore print `OPERATOR(public.=)`, or a restored CHECK would silently become case-sensitive.

## `RETURNING xmax = 0`

An exact `xmax` is the transaction's id. Returning it would disclose the id, which keeps the decision for the retention
period, and would move `RETURNING` to the coordinator. The worker has a flag instead, and the binder refuses every
use but a comparison with zero, so the flag's value never shows.

## The distribution in a dump

| Carrier | Why not |
|---|---|
| A table or column option | PostgreSQL refuses the whole `CREATE TABLE`, and `pg_dump` cannot omit it. |
| A comment | It would change the user's comments, and `--no-comments` would silently drop the distribution. |
| **A security label** | PostgreSQL refuses only that statement, and `--no-security-labels` omits it. |

`tessera backup` lost its own script of distribution commands, since `pg_dump` now prints them.

## What the clients found

- `pg_class.reltype` was 0. Prisma filters columns by `reltype > 0`, saw tables without columns, and offered to add
  them again. A first `db push` had looked fine; only a second one shows it.
- `pg_dump` reads the view `pg_seclabels`, not the table.
- `pg_dump` 17.10 and 18.6 copy an internal column option of PostgreSQL 15.20. With it ignored, `pg_restore` 17 loaded
  the test schema and its rows with two jobs, and so did 18 from a PostgreSQL 18 server.
- Prisma's native schema engine is not on npm, so the test uses the WebAssembly one, which has the same queries.

These were decided by reasoning and tests, not by measurements.
