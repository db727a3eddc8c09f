# A pure routine did not resolve values of regtype

**Found by:** comparing generated columns with PostgreSQL.

**Symptom:** In the function of a check, an index or a generated column, `pg_typeof(value) = 'int4'::regtype` was false, and `'pg_class'::regclass::oid` was 0.

**Cause:** The binder completes such a value with a session function, and omitted that step where it had none.

**Fix:** A pure routine has its own implementation, which knows the built-in types and those of its links. All other values give 0A000.

**Tests:** `pure_routines.sql`, `test_index_refuses_function_that_needs_a_session`.
