# A foreign key check failed for a row that the statement had replaced

**Found by:** an independent model run that tested combinations of features.

**Symptom:** 23503, although a `BEFORE` trigger or a function of the statement had deleted or corrected the row.

**Cause:** A check looked for the stored value only after an action or an `AFTER` trigger.

**Fix:** It does so for each statement that has a trigger or a stored function.

**Cost:** One more query before such a 23503.

**Tests:** `test_key_check_of_replaced_row_fails`.
