# The foreign key check of a deleted row fails

**Found by:** reading the code of foreign keys, and then reproduced beside PostgreSQL.

**Symptom:** An `AFTER` trigger deletes a new row without a parent, and updates an older row with the same key that a `NOT VALID` constraint exempts. The statement gives 23503.

**Cause:** A check looks for a value instead of a row version. A row with that value which the trigger has written could be the new row with another primary key.

**Fix:** None. An attempt passed the check of a `NOT VALID` key if triggers had written every row with the value. That passed the test below, but stored an orphan that a trigger had only
updated (`test_trigger_updates_orphan_beside_exempt_row`), so it was discarded. Telling the two apart needs the history of a row, and a wrong guess would store an orphan. By reading, it is not enough to know that no
trigger has updated a primary key: the rows of a statement share one check for each value, so the absence of one row does not cancel it.

**Cost:** None.

**Tests:** `test_trigger_replaces_orphan_beside_exempt_row` is an expected failure.
