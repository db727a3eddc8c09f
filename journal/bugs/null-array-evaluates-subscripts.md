# The subscripts of a NULL array were evaluated

**Found by:** An independent model run that compared SQL results with PostgreSQL's.

**Symptom:** `items[nextval('s')]` advanced the sequence for a NULL array, and `items[2 / id]` could give 22012.

**Cause:** A subscript was an ordinary argument of a function.

**Fix:** The binder puts computed subscripts under a test of the array or `jsonb` value.

**Tests:** `test_null_array_evaluates_subscripts`.
