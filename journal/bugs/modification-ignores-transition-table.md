# A modification of a transition table changes another table

**Found by:** a comparison with PostgreSQL's regression files for routines, which showed another SQLSTATE.

**Symptom:** In a trigger with `REFERENCING NEW TABLE new_rows`, `DELETE FROM new_rows` emptied a table of that name. PostgreSQL
gives 0A000.

**Cause:** Only `FROM` looked for transition tables.

**Fix:** The target of a modification is checked too.

**Cost:** None.

**Tests:** `test_transition_table_hides_modified_table`.
