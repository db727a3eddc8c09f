# A backup of large rows failed with 53200

**Found by:** an independent model run that tested backups and upgrades.

**Symptom:** With rows of 11 MB, `--memory-mib=256` and 16 jobs, the backup exited with 1.

**Cause:** The jobs together exhausted a node's memory pool, and 53200 was not retried.

**Fix:** A part that gets 53200 is read again alone, after the database's other parts.

**Cost:** None.

**Tests:** `test_large_rows_fail_parallel_backup`.
