# EXPLAIN of an upsert with a trigger ended the session

**Found by:** an independent model run that tested combinations of features.

**Symptom:** FATAL XX000 for `ON CONFLICT DO UPDATE` on a table with an `UPDATE` row trigger.

**Cause:** The insertion returns the old row too, whose columns had no names.

**Fix:** They are named `old.column`.

**Cost:** None.

**Tests:** `test_explain_of_upsert_with_trigger_ends_session`.
