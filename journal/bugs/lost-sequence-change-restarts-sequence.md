# A lost ALTER SEQUENCE restarted the sequence

**Found by:** an independent model run that tested abandonments.

**Symptom:** An abandonment lost only `ALTER SEQUENCE`. The sequence then repeated all of its values, or `nextval` hung.

**Cause:** The change retires the state row and starts another one on another shard, and a missing row means an unused sequence. Either the new row was lost, or the
catalog returned to the retired one, which was deleted after 25 s.

**Fix:** The descriptor has the position at which its state started, which applies without a row. A retired row is deleted only once all replicas of shard 0 have
the change, and is made usable again if the catalog names it. Values that were drawn between a lost change and the abandonment can still repeat.

**Cost:** Retired state rows stay while a replica of shard 0 is down.

**Tests:** `test_abandonment_makes_table_unusable` in tests/integration/recovery/test_abandoned_schema_changes.py.
