# Rows that a trigger had repaired gave 23503

**Found by:** an independent model run that tested the last fixes of 0.5.

**Symptom:** Two new rows had the same missing key, and a trigger that precedes the key's check repaired each. The statement failed, as it did if the trigger deleted them after any DDL on the table.

**Cause:** The first row's check found the value in the second row. It was postponed only if the first row no longer existed, and never after DDL.

**Fix:** The lookup of the first row includes the key's columns. Only DDL between the write and the check that replaces the storage or those columns prevents it.

**Cost:** None.

**Tests:** `test_repaired_rows_with_same_missing_key_fail`.
