# A foreign key that is added after a type change selects an old index (open)

**Found by:** An independent model run that tested the fixes of keys and lookups.

**Symptom:** A column has a unique index and a newer primary key, and its type changes. A later foreign key depends on the index, so `DROP INDEX ... CASCADE` drops it.
PostgreSQL and 0.2 keep it.

**Cause:** A key depends on the index with the lowest OID. PostgreSQL gives the indexes new OIDs in a type change, constraints first.

**Fix:** None. [The earlier fix](type-change-keeps-foreign-key-on-old-index.md) reaches only the keys that exist at the type change.

**Tests:** `test_later_foreign_key_selects_old_index`, an expected failure.
