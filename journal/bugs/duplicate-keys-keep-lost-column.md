# A lost column's values survived beside duplicate keys

**Found by:** an independent model run that tested the repair after an abandonment.

**Symptom:** Shard 0 lost `ADD COLUMN`, and two rows had one global primary key. The next new column had the lost one's values.

**Cause:** The repair removes such values with a rewrite, which the duplicates prevent. Its last method left the rows as they were.

**Fix:** That method finds the number of values in the widest row, and gives the table a dropped column for each further one.

**Cost:** Up to two scans of such a table for each lost column, and two more. The values keep their space until the next rewrite.

**Tests:** `AbandonmentRepair.RemovesALostColumnBesideDuplicateKeys`, and `test_duplicate_primary_key_keeps_lost_column`.
