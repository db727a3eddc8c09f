# A deeply nested composite value failed every backup

**Found by:** an independent model run that tested backups and upgrades.

**Symptom:** Any role could store a quote within 30 levels of composite types. Its text exceeded 256 MiB, so `tessera backup`
failed.

**Cause:** Each level of a record or array doubles the quotes of its text.

**Fix:** In a large row of a backup, a composite value or an array of them is a sequence of items with length prefixes, which
needs no quoting. A plain `pg_dump` still fails, as in PostgreSQL.

**Cost:** Backups have format 4, which release 0.5 refuses.

**Tests:** `test_nested_composite_value_fails_backups`.
