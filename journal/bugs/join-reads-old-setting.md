# A join filtered its tables before a set_config in FROM

**Found by:** An independent model run that compared query results with PostgreSQL 15.

**Symptom:** Beside `FROM (SELECT set_config('timezone', ...))`, a condition on another table used the old time zone.

**Cause:** The join could start with that table, and a broadcast ran before the whole statement.

**Fix:** In a statement with `set_config`, a join starts with its first item that has side effects, which can be a
function in `FROM`. A statement that can change a format setting has no broadcasts.

**Cost:** Such a join can have a costlier order. With three or more items, PostgreSQL's own result depends on its plan.

**Tests:** tests/sql/cases/setting_dependent_clauses.sql.
