# A survivor from before a completed redistribution lacks rows of any age

**Found by:** the list of known bugs.

**Symptom:** An abandonment continued with an older copy of a disk, and the table had 163 of 200 rows.

**Cause:** Each missing row had moved from an intact shard to one of that copy. Its old shard has dropped it, two replicas of its new shard are abandoned, and the third is from before its arrival.

**No fix exists,** by reasoning: no remaining disk has the row. The copy can have any age, so the row would survive only if every redistribution kept its source for good.
A table would then never free those rows, even after `DELETE`.

**Tests:** `test_older_copy_keeps_each_row_that_a_disk_has` checks that the repair loses no other row, with two and three replicas. `test_older_copy_loses_rows_of_redistributed_table` is an expected failure.

**Closed in 0.9:** [the replica barrier](../replica-barrier.md) has replaced the repair, and the tests above. The abandonment refuses, and if it is forced, so does the table.
