# A feed omitted an escrow increment whose row was written again after DDL

**Found by:** a model run that fixed change feeds, by reading the design.

**Symptom:** A transaction incremented an escrow column, removed the table from a publication, and updated or deleted the
same row. The feed sent nothing. After other DDL, it sent the increment as part of the later write.

**Cause:** A row's first write replaces its transaction's increments, so the write history had no entry for them.

**Fix:** If that write follows DDL, the row after the increments precedes it in the history. Both have the same command id,
so savepoints, spills and moves keep or remove them together.

**Cost:** One more copy of such a row until the commit.

**Tests:** `test_update_after_ddl_hides_earlier_increment`.
