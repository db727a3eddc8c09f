# DDL gave a stored expression a later overload of its function

**Found by:** a reading of the binder, and a comparison with PostgreSQL 15.

**Symptom:** `VALIDATE CONSTRAINT` of a table or a domain accepted rows that violate the check. `LIKE` gave the copied defaults, generated columns and checks the later function, so the new table stored other values. `ALTER COLUMN TYPE` did that to the column's checks and indexes.

**Cause:** This DDL expands the stored text to SQL with function names, and binds it beside all functions of the table or the statement.

**Fix:** Such SQL names each function by its OID, as `schema."function 16384"`. A type change binds each text against `copy_binding_inputs`. The validation of a domain also gets the domain's own functions.

**Cost:** None. Constraints and copies that earlier releases made this way stay as they are.

**Tests:** `test_ddl_keeps_called_overload`.
