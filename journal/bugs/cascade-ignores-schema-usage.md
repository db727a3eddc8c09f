# A cascade ignored `USAGE` on its table's schema

**Found by:** An independent model run that compared privileges with PostgreSQL's.

**Symptom:** A referential action changed a table whose owner had no `USAGE` on the schema. PostgreSQL 15 gives 42501.

**Cause:** [The check of actions](cascade-ignores-owner-privileges.md) covered only the table.

**Fix:** It covers the schema too.

**Cost:** An action reads the cached roles and schema, unless the bootstrap superuser owns its table.

**Tests:** `test_cascade_ignores_schema_usage`.
