# lastval failed after its sequence was renamed

**Found by:** an independent model run that tested schema changes.

**How it showed:** It gave 55000.

**Cause:** It found the sequence by its name.

**Fix:** It falls back to the OID.

**Cost:** That fallback reads the database's catalog.

**Tests:** `test_lastval_after_sequence_rename`.
