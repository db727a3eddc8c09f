# A view's trigger that 0.4 had damaged failed backups after the upgrade

**Found by:** a model run that fixed stored definitions, by reading; reproduced with the binary of 0.4.

**Symptom:** Writes to the view, `pg_dump` and every backup gave XX001.

**Cause:** `CREATE OR REPLACE VIEW` of 0.4 removed the references to the functions, types and sequences in the trigger's `WHEN`.

**Fix:** The upgrade from 0.4 restores them from the OIDs in the condition. If such an object has been dropped since, or 0.5 has
already upgraded the catalog, drop the trigger and create it again.

**Cost:** None.

**Tests:** `test_stale_definitions_are_bound_again`.
