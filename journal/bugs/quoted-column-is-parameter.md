# A column named "$1" was a parameter of EXECUTE

**Found by:** an independent model run that tested the last fixes of 0.5.

**Symptom:** In `EXECUTE ... USING`, such a column gave 42702, and a missing one returned the parameter.

**Cause:** The parser asks one resolver for `$1` and for column references, with the same name.

**Fix:** A match can be restricted to the positional form.

**Cost:** None.

**Tests:** `test_dynamic_query_reads_column_as_parameter`.
