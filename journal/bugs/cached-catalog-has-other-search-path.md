# Aggregates did not restore after a session had read pg_aggregate

**Found by:** an independent model run that tested backups.

**Symptom:** The backup exited with 0, but named transition functions without their schema. The restore omitted the aggregates and their views.

**Cause:** The rows of a catalog table were cached for all search paths, although a `regproc` value has the name for its first reader's.

**Fix:** Each table with a column of an OID alias type is cached by search path, as views are.

**Test:** `test_backup_keeps_aggregate_that_another_session_has_read`.
