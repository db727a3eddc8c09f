# A foreign key that is added after a type change selects an old index

**Found by:** An independent model run that tested the fixes of keys and lookups.

**Symptom:** A column has a unique index and a newer primary key, and its type changes. A later foreign key depends on the index, so `DROP INDEX ... CASCADE` drops it.
PostgreSQL and 0.2 keep it.

**Cause:** A key depends on the index with the lowest OID. PostgreSQL gives the indexes new OIDs in a type change, constraints first.

**Fix:** A type change gives the column's plain unique indexes new OIDs, as in PostgreSQL. Each new index also gets an OID above
its table's others, which the reservations of different event loops did not ensure.

**Cost:** Releases 0.1 and 0.2 did not record a key's index. Their upgrade selects the primary key if its OID is below the foreign
key's, and otherwise the oldest matching index.

**Tests:** `test_later_foreign_key_selects_old_index`, `RelationDescriptor.LegacyForeignKeyGetsAnIndexThatPrecedesIt`.
