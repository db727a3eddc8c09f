# A table with deferred checks could not be renamed

**Found by:** The manual of release 0.2 listed it as a limit (K45).

**Symptom:** `ALTER TABLE ... RENAME` and `SET SCHEMA` gave 55006.

**Cause:** A pending check identifies its tables by name.

**Fix:** A rename updates the pending checks, and a rollback to a savepoint undoes that. The modes of `SET
CONSTRAINTS` follow a table into another schema.

**Cost:** None.

**Tests:** `test_rename_with_deferred_checks` and tests/sql/cases/rename_with_deferred_checks.sql. For `SET
SCHEMA`, set_schema_with_deferred_checks.sql there.
