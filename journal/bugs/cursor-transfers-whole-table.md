# A cursor with a call in WHERE transferred the whole table

**Found by:** an independent model run that tested the fixes of cursors.

**Symptom:** With a fetch size, `WHERE tenant = current_setting(...) AND doc ->> 'k' = '7'` took 1 s instead of 15 ms on 100,000 rows. No release had this bug.

**Cause:** [An unreleased fix](cursor-evaluates-removed-rows.md) moved each later conjunct that can fail to the coordinator.

**Fix:** The workers evaluate such a conjunct too, and keep the rows for which it is true or fails. Only the coordinator raises its errors.

**Cost:** The finder's queries took up to twice as long as without a fetch size, in a development build. A later conjunct that is volatile or has a session call still removes no row on the workers.

**Tests:** `test_cursor_transfers_rows_that_later_condition_removes`.
