# A restore omitted a row that was enlarged before and after another restore

**Found by:** an independent model run that searched for stored values that cannot be restored.

**Symptom:** `ADD COLUMN` took a restored row above 64 MiB, and the next restore refused it with 54000.

**Cause:** A restore moves added defaults from the catalog into the rows, which makes room in the catalog for further
ones. Nothing bounded the sum, so no higher limit alone would have been a fix.

**Fix:** `ADD COLUMN` with a default above 16 KiB reads the table, and gives 54000 if a row would exceed 70 MiB.
Smaller defaults can add at most 25 MiB in a table's 1,600 columns. A restore accepts 96 MiB.

**Cost:** That scan, during which reads and writes continue.

**Tests:** `test_restore_omits_row_enlarged_twice`.
