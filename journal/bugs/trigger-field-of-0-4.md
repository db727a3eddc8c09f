# A trigger's (NEW).name of 0.4 did not follow its column

**Found by:** a reading of the stored text, reproduced with release 0.4.

**Symptom:** After the upgrade, `RENAME COLUMN` or `DROP COLUMN` made each write to the table fail, or the condition read the column that now had the name.

**Cause:** Release 0.4 stored the field's name instead of a placeholder, and later releases bind the condition from its text.

**Fix:** Renaming, dropping or retyping a column first replaces those names with placeholders. A step of the upgrade would have missed the clusters that 0.5 or 0.6 has upgraded.

**Cost:** None.

**Tests:** `test_stale_definitions_are_bound_again`.
