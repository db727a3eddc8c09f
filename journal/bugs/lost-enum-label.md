# Rows had an enum label that the catalog had lost

**Found by:** an independent model run that tested abandonments.

**Symptom:** Shard 0 lost `ALTER TYPE ... ADD VALUE`, and other shards kept rows with the label. Reading them gave 40001. After the next `ADD VALUE`, they silently had that label.

**Cause:** Rows store a label's position, and only the catalog knew which positions were in use.

**Fix:** `ALTER TYPE` also records the label on the shards of the enum's tables, up to 16 of each. The repair restores the recorded labels, and so does an `ALTER TYPE` that
precedes it.

**Cost:** Up to 15 small rows per label and distributed table. In a cluster that has had an abandonment, `ALTER TYPE` of an enum needs all shards.

**Tests:** `test_abandonment_makes_table_unusable` in tests/integration/recovery/test_abandoned_schema_changes.py.
