# A row variable without a row violated a NOT NULL domain

**Found by:** three independent model runs that tested routines and clients.

**Symptom:** `SELECT INTO` without a result, the last `FETCH`, and each later read of that variable gave 23502. So did a trigger that read such a field of `OLD` or `NEW`.

**Cause:** The empty row was converted field by field, and a variable was checked again like a client's parameter whenever a statement read it.

**Fix:** As in PostgreSQL, only assigned values are checked.

**Tests:** `test_unset_fields_are_not_checked`, `test_trigger_fields_are_not_checked`.
