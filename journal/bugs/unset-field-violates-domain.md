# A row variable without a row violated a NOT NULL domain

**Found by:** three independent model runs that tested routines and clients.

**Symptom:** `SELECT INTO` without a result, the last `FETCH`, and each later read of that variable gave 23502. So did a trigger that read such a field of `OLD` or `NEW`.

**Cause:** The empty row was converted field by field, and a variable was checked again like a client's parameter whenever a statement read it.

**Fix:** As in PostgreSQL, only assigned values are checked. That includes the NULLs for columns that an `INTO` query lacks, and excludes the values of `USING`. A second model run found that the first version missed both.

**Tests:** tests/integration/queries/test_routine_values.py.
