# A table could not be dropped while its replay did not fit on the disks

**Found by:** reading the repair after an abandonment.

**Symptom:** `DROP TABLE` gave 40001 until the disks were enlarged.

**Cause:** It needed the shards to agree with the catalog, which only the replay achieved.

**Fix:** `DROP TABLE`, `DROP SCHEMA` and `DROP DATABASE` replace such a table by an empty one in their transaction, and drop the targets of its rewrites.

**Cost:** After any abandonment, one more request to the table's shards for each dropped table. A table with a foreign key still waits for the repair of the other table.

**Tests:** `test_drop_needs_no_space_for_a_replay`, and `AbandonmentRepair.DropsATableBeforeItsReplay`.
