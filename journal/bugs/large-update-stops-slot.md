# An update of a large row stopped a slot with 53200

**Found by:** an independent model run that tested clients.

**Symptom:** Under `--memory-mib 512`, every attempt to stream an update of a row of 30 MiB failed, if its table had a unique index.

**Cause:** The worker sent such an update as a deletion and an insertion, each with the old and the new row. The coordinator charged eight times the row's size.

**Fix:** The worker sends it once. The reader repeats it within a small batch, and relabels it in the pass for insertions otherwise.

**Cost:** None; these updates take half the traffic. A smaller budget can still give 53200.

**Tests:** `test_update_of_large_row_with_unique_index`.
