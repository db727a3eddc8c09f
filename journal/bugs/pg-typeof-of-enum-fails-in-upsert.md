# `pg_typeof` of an enum failed in `ON CONFLICT DO UPDATE`

**Found by:** An independent model run that reviewed the fixes of backups and `COPY`.

**Symptom:** The statement gave 0A000. No release had this bug.

**Cause:** Only a coordinator can [qualify the name](pg-typeof-omits-enum-schema.md), and workers evaluate this clause.

**Fix:** The clause uses the plain name, as in 0.2.

**Cost:** There, an enum outside the search path has no schema in its name.

**Tests:** `test_pg_typeof_of_enum_fails_in_upsert`.
