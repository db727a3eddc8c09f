# DROP CONSTRAINT ... CASCADE left a foreign key

**Found by:** an independent model run that tested clients.

**Symptom:** If another unique index had the columns of a dropped primary key, its foreign keys remained. `ON DELETE
CASCADE` then deleted rows that PostgreSQL keeps. Release 0.2 does the same.

**Cause:** A foreign key did not record its index, and was dropped only with the last one that had its columns.

**Fix:** It records the index's OID. `DROP INDEX CONCURRENTLY` checks it too, and `PRIMARY KEY USING INDEX` keeps the
index's OID and comment. The old rule still applies to the keys of earlier releases, which did not store their index.
A column list selects the matching key with the lowest OID. A first fix preferred the primary key, and an independent
model run found that dropping a later primary key then dropped the foreign key.

**Tests:** `test_dropped_key_keeps_foreign_key`, `test_concurrent_drop_of_referenced_index`,
`test_primary_key_using_index_keeps_foreign_key` and `test_primary_key_using_index_keeps_oid`.
