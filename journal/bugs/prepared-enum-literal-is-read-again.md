# A prepared enum literal was read again after RENAME VALUE

**Found by:** an independent model run that compared query results with PostgreSQL 15.

**Symptom:** The statement gave 22P02, or used another value if that had got the label.

**Cause:** Each change of a type replans its statements from their text. PostgreSQL keeps the value until something else, such as `ANALYZE`, invalidates the plan.

**Fix:** If only enums have changed and no `ANALYZE` has run, a named statement parses its own literals with the earlier labels. A routine's statements still read the current ones, as they do in a new session of PostgreSQL.

**Cost:** A comparison of the descriptors when a named statement is planned again.

**Tests:** `test_cached_enum_literal_ignores_label`, `test_prepared_enum_literal_keeps_value`.
