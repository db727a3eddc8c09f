# Differences from PostgreSQL that give no wrong value

**Found by:** Independent model runs that compared SQL results with PostgreSQL's.

**Symptom:** A deferred 23503 replaces the last result of a pipeline instead of following it. A prepared enum literal is
read again after `RENAME VALUE`.

**Cause:** The last CommandComplete before Sync acknowledges the commit, so it is sent only after it. Prepared
statements follow DDL; PostgreSQL keeps the old label only until something, such as `ANALYZE`, invalidates its plan.

**Fix:** None was attempted.

**Tests:** `test_deferred_violation_follows_last_result` and `test_cached_enum_literal_ignores_label` are expected failures.

Also without an attempt: an unused `WITH` query needs `SELECT` on its tables (`test_unused_with_query_needs_no_privilege`),
and `regtype` finds a type in a schema without `USAGE` (`test_regtype_needs_schema_usage`), as `pg_type` does.
