# An older release accepted a backup that it cannot load

**Found by:** an independent model run that read the backup code.

**Symptom:** Backups of 0.4 have routines and triggers, but the format version of 0.3, which starts to restore them.

**Cause:** The version described only the files' layout, not their SQL.

**Fix:** Backups have format 3. Those that 0.4 has written cannot be changed.

**Test:** `test_backup_of_another_release_is_refused`.
