# A row variable kept a type that its block had replaced

**Found by:** a run of PostgreSQL 15's regression files on both servers.

**Symptom:** A block dropped or renamed a table and created another with its name. A variable of that row type kept the old columns, so values were converted to the wrong types.

**Cause:** The variable followed its type by OID. After DDL on the type, PostgreSQL resolves the name again, with the current `search_path`.

**Fix:** So does `VariableStore::refresh_types`. A value keeps its type until the next assignment.

**Cost:** A catalog lookup for each row variable after DDL.

**Tests:** `test_row_variable_follows_type_name`.
