# A restore refuses some values that functions have computed

**Found by:** An independent model run that tested the operator's tools.

**Symptom:** A `timetz` with an offset above 15:59, or `json` that is nested over 1,000 levels, is stored and backed up,
but its row is not restored.

**Cause:** The input functions accept less than `AT TIME ZONE` and `json_build_array` produce. PostgreSQL refuses that
offset too.

**Fix:** Open. Accepting the literals would differ from PostgreSQL or need an unbounded stack. The restore now names
such a row and loads all others.

**Cost:** None.

**Test:** `test_restore_refuses_computed_values` in `tests/reproductions/backups/test_restored_definitions.py`, an
expected failure.
