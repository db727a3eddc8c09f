# A key check mistook an updated row for a deleted one, and the reverse

**Found by:** an independent model run that tested the fixes of the event order.

**Symptom:** An `AFTER` trigger that precedes the key check changed the primary key of a new row without a parent. A cascade of the
same statement then deleted the row, where PostgreSQL gives 23503. Without a primary key, two rows that such a trigger had deleted
gave 23503 if they had the same missing key.

**Cause:** A check moved to the end of the statement exactly if the row's primary key was gone.

**Fix:** It stays in its position if a trigger has written a row with the value. A table without a primary key is searched by all columns.

**Cost:** Up to three more queries for a row whose parent is missing.

**Tests:** `test_key_check_is_skipped_after_trigger_changes_primary_key`, `test_deleted_rows_with_same_missing_key_fail`.
