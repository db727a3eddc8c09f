# Copied columns needed no USAGE on their types

**Found by:** an independent model run that tested privileges and limits.

**Symptom:** `LIKE`, `CREATE TABLE AS` and `CREATE VIEW` defined columns of a type without `USAGE`, which then blocked `DROP TYPE`.

**Cause:** Only the types that a statement named were authorized.

**Fix:** `SessionCatalog` authorizes the column types of each table and view that it stores for the first time, and of a view's new columns.

**Cost:** A cached lookup for each column of a named type.

**Tests:** `test_copied_column_skips_type_usage`.
