# A dump had another meaning in PostgreSQL

**Found by:** An independent model run that tested the operator's tools.

**Symptom:** Restored into PostgreSQL, a view compared `citext` with case and lost rows, without an error. Views with
`GROUPING`, and calls of pgcrypto and uuid-ossp, did not restore.

**Cause:** Views were printed from their stored text, which quotes every function name and has no schemas for
extensions. A dump runs with an empty search path, so PostgreSQL chose the operators of `text`.

**Fix:** `pg_get_viewdef` binds the query to learn each operand's type, and prints the extension's schema where the
search path lacks it. `IN` becomes `ANY`, and the forms that cannot name an operator compare `lower()` of their
operands, also within rows. `NULLIF`, and forms that compare a value with both `citext` and `text`,
become separate comparisons. If a `USING` or `NATURAL` join compares `citext`, all such joins of the view are
written with `ON`, and their columns with qualified names, casts or `COALESCE`.
Such a join with an alias becomes a subquery that lists its columns. The result is bound again, and the join keeps
`USING` if that fails. The constants of a mixed `IN` list stay in one list, because they share a type.
`IN` and `BETWEEN` are split even if their first operand is volatile, because both servers evaluate it for each comparison.
A subquery that is compared with a row is wrapped in another that applies `lower()` to its `citext` outputs.
The binder records those types: deriving them from the select list was wrong for literals, `VALUES`, `UNION` and `*`.

**Cost:** The forms that docs/reference/types-and-functions.md lists still respect case after a restore into
PostgreSQL, as in its own dumps. Rewriting them would repeat a volatile operand, or needs a name that the query hides. A restored view
depends on all columns of a join that has become a subquery.

**Test:** `test_extension_objects_keep_their_meaning_in_postgres` in `tests/clients/test_pg_dump.py`, and
`tests/integration/backups/test_dumps_into_postgres.py`.
