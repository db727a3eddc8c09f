# Statements with literals

## Problem

With the simple protocol, every statement of the mix has another text. The coordinator parsed and
planned each one (22 µs against 5 µs for a cached plan, see [catalog.md](catalog.md)), and the
constants were part of the fragment, so a worker decoded a new program each time.

## Options

- **Parse, then parameterize the syntax tree.** It knows exactly what each literal is, but keeps the
  cost of parsing. Not built.
- **A hook in the binder** that turns literals into slots. Every piece of the binder that looks at a
  constant would have to know about them. Not built.
- **A lexer that writes `$n`, and the ordinary path of `Parse`.** Chosen: the binder is unchanged, and
  parameters are as well tested as anything.

## Keeping results and errors identical

A template is only an optimization. Whenever it could differ, the original text is compiled.

| Difference between a literal and a parameter | Handling |
|---|---|
| `ORDER BY 1`, and expressions that must match `GROUP BY` or `DISTINCT` | Only literals in `WHERE`, `ON`, `SET`, `VALUES` and `OFFSET` are replaced |
| A number's type depends on its value | The type is part of the key. 2^31 and 2^63, whose type depends on a minus sign, stay in the text. |
| `1 / 0` or a string that is too long fails in planning, even if no row matches | The template lists what the binder would have folded, and that is evaluated first |
| Invalid input has a position in the text | Any error in converting a literal compiles the text |
| `'1'` in an `interval hour` column is one hour | No template with an interval parameter |
| A stale plan is compiled again with its parameter types: `'007'` would stay an integer after the column became text | The original text is compiled instead |
| `a.k = 1 AND b.k = 1` joins on one shard, and partial indexes need constants | No template if the number of scans differs, or a table has such an index |
| Syntax that takes no parameter, such as a type modifier | The template fails to compile, and the failure is cached |

`tests/sql/test_literal_statements.py` compares these with PostgreSQL. The differential test runs every
sixteenth statement four times with other constants.

## Measurements

See [benchmarks.md](../docs/performance.md#the-marketplace-mix).
