# A dump had another meaning in PostgreSQL

**Found by:** An independent model run that tested the operator's tools.

**Symptom:** Restored into PostgreSQL, a view compared `citext` with case and lost rows, without an error. Views with
`GROUPING`, and calls of pgcrypto and uuid-ossp, did not restore.

**Cause:** Views were printed from their stored text, which quotes every function name and has no schemas for
extensions. A dump runs with an empty search path, so PostgreSQL chose the operators of `text`.

**Fix:** `pg_get_viewdef` binds the query to learn each operand's type, and prints the extension's schema where the
search path lacks it. `IN` becomes `ANY`, and the forms that cannot name an operator compare `lower()` of their
operands, also within rows. `NULLIF` of a column, and forms that compare a column with both `citext` and `text`,
become separate comparisons. If a `USING` or `NATURAL` join compares `citext`, all such joins of the view are
written with `ON`, and their columns with qualified names, casts or `COALESCE`.

**Cost:** The forms that docs/reference/types-and-functions.md lists still respect case after a restore into
PostgreSQL. Rewriting them would repeat a computed operand, or needs a name for a join's column that the query
hides (`test_pg_dump_makes_aliased_citext_join_case_sensitive`).

**Test:** `test_extension_objects_keep_their_meaning_in_postgres` in `tests/clients/test_pg_dump.py`, and
`tests/reproductions/backups/test_dumps_into_postgres.py`.
