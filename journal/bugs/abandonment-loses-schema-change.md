# An abandonment left tables and slots unusable

**Found by:** an independent model run that tested the suspicions of the known bugs.

**Symptom:** An abandonment lost a `CREATE INDEX` on some shards. Scans, `DROP TABLE` and backups then gave 40001 permanently, although all rows
existed. After a lost creation of the first slot, no slot worked again.

**Cause:** Shards reject every request for another version of a relation, DDL included, and nothing reconciled their versions.

**Fix:** After an abandonment, and at its start in a cluster that has had one, each coordinator compares every table's relations with the catalog. It forces
the catalog's versions on the shards and rewrites the table in the same transaction. The rewrite builds the indexes again, and removes the values of
lost columns, which a later `ADD COLUMN` would reveal. If it fails, as for keys that are no longer unique, the indexes are marked as outdated instead. Changes of the set
of slots force the version of the change index.

The first version of this fix left a table without most of its rows after a lost type change: they were in a relation whose definition the catalog no longer had, or
never had. A rewrite now records both definitions and its conversions on shard 0 and up to 16 of the table's shards. The repair repeats it for the shards that lack it, and
completes it in the catalog. Casting the rows back was rejected, because it cannot undo `USING`.

That still [lost rows](lost-rewrite-loses-earlier-rows.md) after other rewrites, and [labels](lost-enum-label.md).

**Cost:** One request per table and index at each start of a coordinator, only in a cluster that has had an abandonment. Each rewrite writes up to 16 rows of
two descriptors, which are never deleted.

**Tests:** tests/integration/recovery/test_abandoned_schema_changes.py.
