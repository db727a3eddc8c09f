# A dump labeled a key column as escrow, which a restore refuses

**Found by:** An independent model run that tested the operator's tools.

**Symptom:** After `create_distributed_table` on an escrow column, backups succeeded but could not be restored.

**Cause:** The option is kept but ignored when its column becomes a key, and the catalogs still showed it.

**Fix:** `pg_seclabels` and `tessera_tables` omit the option for key columns, which covers tables that are already
stored.

**Cost:** None.

**Test:** `test_restore_keeps_unusual_objects` in `tests/integration/backups/test_restore.py`.
