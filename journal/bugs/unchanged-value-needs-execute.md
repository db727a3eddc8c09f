# Checks of unchanged values needed EXECUTE

**Found by:** an independent model run that tested the fix of stored expressions.

**Symptom:** `SELECT * INTO` a row variable, and `ALTER COLUMN TYPE` of an unrelated column, gave 42501 without `EXECUTE` on the function
of a check.

**Cause:** Both evaluated checks that PostgreSQL skips. The row lost its domains in an anonymous record, and a rewrite tested all checks.

**Fix:** The fields are converted from the types of the query's columns. A rewrite skips each validated check that reads no changed column.

**Cost:** None.

**Tests:** `test_unevaluated_domain_check_needs_execute`.
