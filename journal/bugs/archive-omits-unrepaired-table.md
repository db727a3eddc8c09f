# A backup after an abandonment lacked the rows of a table that awaited its repair

**Found by:** reading the backup of stored rows beside the repair after an abandonment. No release had it.

**Symptom:** An archive starts a base backup right after an abandonment. A table whose rewrite some shards had lost had no rows of those shards in it.

**Cause:** A scan of stored rows checks no version, because it must read dropped relations too. SQL gives 40001 for such a table.

**Fix:** The slot of a backup or an archive is refused with 40001 until the shards agree with the catalog on all tables.

**Cost:** After an abandonment, the first backup through each event loop probes every table.

**Tests:** `test_archive_waits_for_repair_of_lost_rewrite`.
