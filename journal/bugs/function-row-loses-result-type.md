# The whole row of a function in FROM loses its type

**Found by:** a comparison with PostgreSQL's regression files for routines.

**Symptom:** For `FROM make_pair(1) p`, `pg_typeof(p)` and the row description gave `record`, overloads for `p` were ambiguous,
and `CREATE TABLE AS SELECT p` gave 0A000.

**Cause:** The scope kept only the columns of the function.

**Fix:** It also keeps the composite type or its domain. The row stays anonymous in a view or an unquoted body, because the texts
that earlier releases have stored rely on that. There `pg_typeof` gives 0A000 and `record`, respectively.

**Cost:** Such a row no longer converts to another composite type with equal fields, which PostgreSQL refuses too.

**Tests:** `test_function_row_has_result_type`.
