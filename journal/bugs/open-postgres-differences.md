# Differences from PostgreSQL that give no wrong value

**Found by:** Independent model runs that compared SQL results with PostgreSQL's.

**Symptom:** A prepared enum literal is read again after `RENAME VALUE`.

**Cause:** Prepared statements follow DDL; PostgreSQL keeps the old label only until something, such as `ANALYZE`, invalidates its plan.

**Fix:** None was attempted.

**Tests:** `test_cached_enum_literal_ignores_label` is an expected failure.
