# regtype found a type in a schema without USAGE

**Found by:** an independent model run that compared SQL results with PostgreSQL's.

**Symptom:** `'order_state'::regtype` succeeded for a role without `USAGE` on the type's schema. PostgreSQL gives 42704.

**Cause:** An unqualified name was bound with the whole `search_path`.

**Fix:** It is bound with the schemas that the role can use, as for `regclass`.

**Tests:** `test_regtype_needs_schema_usage`.
