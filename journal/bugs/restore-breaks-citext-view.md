# A restore omitted or broke views of `citext` columns

**Found by:** An independent model run that reviewed the fixes of backups and `COPY`.

**Symptom:** A view with `NULLIF` of a set-returning call was omitted. A view with `FOR UPDATE` of an aliased `USING`
join gave 0A000 after the restore. No release had this bug.

**Cause:** To qualify the operator, the dump moved the call into a `CASE` and the join into a subquery.

**Fix:** Such views keep their form.

**Cost:** These comparisons respect case after a restore into PostgreSQL.

**Tests:** `test_restore_breaks_citext_view`.
