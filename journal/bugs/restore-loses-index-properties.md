# A restore lost a replica identity and comments

**Found by:** an independent model run that tested the operator's tools.

**Symptom:** If rows violated a check such as `expires_at > now()`, the table silently lost `REPLICA IDENTITY USING INDEX`, and the comments on its constraints' indexes.

**Cause:** The restore then drops the table's checks and indexes, and created them again without those.

**Fix:** It restores both for each index, with or without a constraint.

**Test:** `test_violated_check_keeps_properties_of_indexes`.
