# An abandonment left tables and slots unusable

**Found by:** an independent model run that tested the suspicions of the known bugs.

**Symptom:** An abandonment lost a `CREATE INDEX` on some shards. Scans, `DROP TABLE` and backups then gave 40001 permanently, although all rows
existed. After a lost creation of the first slot, no slot worked again.

**Cause:** Shards reject every request for another version of a relation, DDL included, and nothing reconciled their versions.

**Fix:** After an abandonment, and at its start in a cluster that has had one, each coordinator compares every table's relations with the catalog. It forces
the catalog's versions on the shards and rewrites the table in the same transaction. The rewrite builds the indexes again, and removes the values of
lost columns, which a later `ADD COLUMN` would reveal. If it fails, as for keys that are no longer unique, the indexes are marked as outdated instead. Changes of the set
of slots force the version of the change index.

**Left open:** A lost rewrite leaves the rows of the disagreeing shards in a relation whose definition the catalog no longer has, or never had. They
are neither read nor deleted. A rewrite that changes the distribution has no complete source at all.

**Cost:** One request per table and index at each start of a coordinator, only in a cluster that has had an abandonment.

**Tests:** tests/integration/recovery/test_abandoned_schema_changes.py.
