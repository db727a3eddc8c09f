# DISCARD TEMP dropped a table that its caller was using

**Found by:** an independent model run that tested assumptions and design.

**Symptom:** In a function or trigger, it succeeded or gave 40001, where `DROP TABLE` gives 55006.

**Cause:** Only definition statements checked the tables of the enclosing statements.

**Fix:** `DISCARD` runs the same check.

**Cost:** None.

**Tests:** `test_discard_drops_table_in_use`.
