# DDL gave 23505 after an abandonment

**Found by:** an independent model run that tested abandonments.

**Symptom:** `CREATE TABLE` violated `tessera_objects_pkey` once for each OID whose reservation was lost.

**Cause:** The OID counter is on another shard than the catalog.

**Fix:** The first reservation after an abandonment raises the counter 65,536 above the catalog's highest OID.

**Cost:** One scan of the catalog's keys, and about 65,536 of 2^30 OIDs, per abandonment.

**Tests:** `test_abandonment_makes_table_unusable` in tests/integration/recovery/test_abandoned_schema_changes.py.
