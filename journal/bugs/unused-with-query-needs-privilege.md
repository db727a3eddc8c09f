# An unused WITH query needed SELECT on its tables

**Found by:** an independent model run that compared SQL results with PostgreSQL's.

**Symptom:** `WITH unused AS (TABLE items) SELECT 1` gave 42501. PostgreSQL runs it.

**Cause:** The binder required a privilege for every table name, also in queries that are never planned.

**Fix:** The tables of a `WITH` query that modifies nothing and has no reference need no privilege.

**Still open:** They do if that query contains a subquery or another `WITH` query, or if only unused queries refer to it. The fix
omits these on purpose: such parts are planned separately or shared, so an error of theirs could reveal rows.

**Tests:** `test_unused_with_query_needs_no_privilege`, `test_executed_with_query_needs_privilege`, and the expected failure
`test_subquery_of_unused_with_query_needs_no_privilege`.
