# A deferred trigger saw the names from before a rename

**Found by:** an independent model run that tested the suspected bugs of 0.4.

**Symptom:** `TG_TABLE_NAME` and the fields of `NEW` had the old names.

**Cause:** The function was loaded with the event's descriptor.

**Fix:** It is loaded with the current one.

**Cost:** None.

**Tests:** `test_deferred_trigger_sees_old_table_name`.
