# A lost column's values survived beside duplicate keys

**Found by:** an independent model run that tested the repair after an abandonment.

**Symptom:** Shard 0 lost `ADD COLUMN`, and two rows had one global primary key. The next new column had the lost one's values.

**Cause:** The repair removes such values with a rewrite, which the duplicates prevent. Its last method left the rows as they were.

**Fix:** That method updates each row in place, which stores only the known columns.

**Cost:** One update of all rows of such a table.

**Tests:** `AbandonmentRepair.RemovesALostColumnBesideDuplicateKeys`, and `test_duplicate_primary_key_keeps_lost_column`.
