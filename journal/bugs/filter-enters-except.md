# A filter above EXCEPT returned an excluded row

**Found by:** An independent model run that tested clients and connectors.

**Symptom:** `n::text = '1.0'` above `1.0 EXCEPT 1.00` returned a row.

**Cause:** The filter was pushed into both operands, where it removed only the excluding row.

**Fix:** A filter enters `EXCEPT` only if equal values of its columns are identical.

**Cost:** Filters on `numeric`, floats, `citext` and similar types run after that operation, as in PostgreSQL.

**Tests:** tests/sql/cases/equivalent_forms.sql.
