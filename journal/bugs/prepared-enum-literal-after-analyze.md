# ANALYZE of any table made a prepared statement read its enum literals again

**Found by:** an independent model run that tested prepared statements.

**Symptom:** After `RENAME VALUE` and `ANALYZE` of an unrelated table, the statement gave 22P02, or used the value that now had the label.

**Cause:** The statement compared one counter of all analyses.

**Fix:** The statistics cache records the last analysis of each table, and the statement looks only at its own tables.

**Cost:** None.

**Tests:** `test_prepared_enum_literal_changes_after_other_analyze`.
