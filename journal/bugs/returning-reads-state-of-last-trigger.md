# RETURNING read the sequence values and settings of the last row's trigger

**Found by:** an independent model run that tested clients and drivers.

**Symptom:** `currval`, `lastval` and `current_setting` in `RETURNING` were equal for all rows if a `BEFORE` or `INSTEAD OF`
trigger set them.

**Cause:** The planner sees the calls of the statement, but not those of its triggers.

**Fix:** The rows of such a modification pass one at a time to any call that reads the session's state.

**Cost:** None.

**Tests:** `test_returning_sequence_value_follows_last_trigger`.
