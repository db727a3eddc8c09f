# An upsert inserted its row after a trigger had deleted the conflicting one

**Found by:** an independent model run that tested the suspected bugs of 0.4.

**Symptom:** The proposed row was stored without the `SET` clause. PostgreSQL gives 27000.

**Cause:** The row is sent again after the `BEFORE UPDATE` triggers, and that request found no conflict.

**Fix:** It gives 27000 if a nested statement has deleted or updated the row.

**Cost:** None.

**Tests:** `test_upsert_inserts_after_trigger_deletes_row`.
