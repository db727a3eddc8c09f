# An upsert omitted a row whose key an earlier row had freed

**Found by:** an independent model run that tested clients and drivers.

**Symptom:** With a `BEFORE UPDATE` trigger without SQL, a later row of the statement was tested against the version before
an earlier row's update. It was silently omitted, or gave 23505.

**Cause:** The updates of a group of rows wait for their triggers. A group ended only if `SET` named a plain key column,
which missed partial indexes and the columns that a trigger assigns.

**Fix:** Rows form a group only if neither `SET` nor a trigger can change a column of any unique index,
and a repeated key ends the group.

**Cost:** Otherwise, each row needs its own round trips.

**Tests:** `test_upsert_with_trigger_drops_row`, `test_upsert_with_trigger_affects_row_twice`.
