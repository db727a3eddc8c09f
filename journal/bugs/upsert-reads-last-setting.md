# ON CONFLICT read the last input row's setting

**Found by:** An independent model run that tested the fixes of query results.

**Symptom:** `current_setting` in `DO UPDATE` returned what `set_config` had set for the last input row, so a wrong
value was stored.

**Cause:** Workers get the call's result with each request, and one request had all rows.

**Fix:** Such a statement sends each row before it computes the next.

**Cost:** One request for each row of such a statement.

**Tests:** tests/sql/cases/setting_dependent_clauses.sql.
