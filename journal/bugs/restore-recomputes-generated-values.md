# A restore changes generated values of an earlier release

**Found by:** An independent model run that tested the fixes of backups and upgrades.

**Symptom:** After an upgrade from 0.2, a backup and restore changed a generated column that removes `[[:punct:]]`,
without a message. Where that column was the primary key and two values became equal, the restore omitted a row and
exited with 1.

**Cause:** An upgrade keeps stored generated values, but a backup omits them, so the restore computes them with the
corrected function. `postpone_constraints` does not postpone a primary key.

**Fix:** A backup stores generated values and a restore loads them, through the `INCLUDE_GENERATED` option of `COPY`.
Only a superuser can load them. The values are still computed for a backup of a 0.2 cluster and for `pg_dump`'s output.

**Cost:** Backups grow by the size of the generated values.

**Test:** `test_restore_recomputes_generated_values` in `tests/integration/upgrades/test_outdated_expressions.py`.
