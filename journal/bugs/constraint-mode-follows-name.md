# SET CONSTRAINTS applied to names instead of constraints

**Found by:** the project's own records, as a suspicion.

**Symptom:** After `SET CONSTRAINTS name DEFERRED`, a recreated constraint or a new table's constraint with that name
was deferred too, so a statement that violated it succeeded until the commit. A renamed constraint lost its mode.

**Cause:** The modes were stored by schema and name.

**Fix:** They are stored by the OID of the foreign key or index, which also replaces the code that followed a table
into another schema.

**Tests:** `test_constraint_mode_follows_name`.
