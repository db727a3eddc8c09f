# An index changed the result of other calls of its function

**Found by:** comparing queries with PostgreSQL before and after `CREATE INDEX`.

**Symptom:** With an index on `print_value(id)`, the query `SELECT print_value(arrival)` ignored `TimeZone` and `DateStyle`.

**Cause:** A query bound every call of an indexed function like the index's, which runs with default settings. The analysis of a polymorphic function does not know the types.

**Fix:** It does so only if an index has a call with the same parameter types.

**Test:** `pure_routines.sql`.
