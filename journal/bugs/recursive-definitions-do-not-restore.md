# Mutually recursive functions and a view that reads itself were not restored

**Found by:** a model run that fixed stored definitions, by reading; reproduced with the binary of 0.4.

**Symptom:** `tessera restore` exited with 1 and omitted them, and everything that used them.

**Cause:** An unquoted body or a query is bound at its creation, and `pg_dump` cannot order these cycles.

**Fix:** The restore creates all pending routines with empty bodies and replaces them, in one transaction. A backup has the
columns of a view that reads itself, whose query is restored last, because nothing can be defined on it afterwards.

**Cost:** None.

**Tests:** `test_recursive_definitions_do_not_restore`, `test_backup_with_raw_bodies_restores`.
`test_generated_schemas_restore_exactly` found the dependents of such a view.
