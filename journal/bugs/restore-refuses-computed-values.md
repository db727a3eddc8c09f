# A restore refuses some values that functions have computed

**Found by:** An independent model run that tested the operator's tools.

**Symptom:** A `timetz` with an offset above 15:59, or `json` that is nested over 1,000 levels, is stored and backed up,
but its row is not restored.

**Cause:** The input functions accept less than `AT TIME ZONE` and `json_build_array` produce. PostgreSQL refuses that
offset too.

**Fix:** The restore's `COPY` accepts offsets of up to a day; literals keep PostgreSQL's limit. `json` input is checked by
a validator without recursion, so it has no limit on nesting. As in PostgreSQL, it also accepts an unpaired surrogate
(K45). About 100,000 calls of functions, operators and casts with extreme arguments then produced no other value whose
text was refused or changed.

**Cost:** A superuser's `COPY` with `check_function_bodies` off, as in `pg_dump`'s output, also accepts such an
offset. PostgreSQL does not load it.

**Tests:** `test_restore_refuses_computed_values` in `tests/integration/backups/test_restored_definitions.py`,
and `test_unpaired_surrogate_in_json`. For dumps, `test_pg_dump_loads_into_tessera`.
