# Moving a row to another shard checked its unchanged foreign key

**Found by:** an independent model run that tested the suspected bugs of 0.4.

**Symptom:** 23503 for an orphan that had been loaded with the checks off.

**Cause:** The insertion on the new shard locks the referenced row, so that a concurrent action finds the moved row, and used
a check for that.

**Fix:** It still locks, but a missing row is no error.

**Cost:** The move of a row now also locks the parent of a `NOT VALID` key.

**Tests:** `test_moved_row_checks_unchanged_foreign_key`.
