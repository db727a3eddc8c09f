# A repaired table kept values that its definition did not allow

**Found by:** two independent model runs that tested abandonments.

**Symptom:** Shard 0 lost `ALTER TYPE bigint`, and an `integer` column then had 5000000000, which the binary format truncated. After a lost `ADD COLUMN` of a table
whose repair had violated a constraint, the next new column had the lost one's values.

**Cause:** The repair's rewrite did not compare values with their types, and its fallback did not rewrite the rows.

**Fix:** The repair scans the columns that can be widened without a rewrite, and widens those that need it. If an index cannot be built, it still rewrites the rows,
and leaves the indexes outdated. Only [duplicates in a global primary key](duplicate-keys-keep-lost-column.md) prevent the rewrite.

The mark of an outdated index was not stored for an index without expressions, so queries read it although it lacked entries. It now has a field of its own.

**Cost:** One more scan of a repaired table.

**Tests:** `test_abandonment_makes_table_unusable` in tests/integration/recovery/test_abandoned_schema_changes.py.
