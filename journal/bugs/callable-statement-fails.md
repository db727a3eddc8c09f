# JDBC's `{? = call f(?)}` gave 42883

**Found by:** An independent model run that tested drivers and ORMs.

**Symptom:** `function upper(void, character varying) does not exist`.

**Cause:** JDBC declares the result as a parameter of type `void`, which PostgreSQL removes from a call's arguments.

**Fix:** The binder removes it from the calls of scalar and session functions.

**Tests:** `test_callable_statement_fails`.
