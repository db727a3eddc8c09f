# A large escrow increment failed under REPEATABLE READ

**Found by:** an independent model run that tested the transaction core.

**Symptom:** An increment of 100,000 rows got 40001 from one concurrent increment. A first fix kept the increments of
changed rows in memory, so 400,000 of those got 53200 with `--memory-mib 400`.

**Cause:** Increments cannot spill, so a transaction without memory takes exclusive locks, and those reject any newer
version.

**Fix:** Such a transaction locks a free row exclusively, and buffers a write with two values: the newest version plus
the increment, which commits, and the snapshot's version plus the increment, which its own queries read. The write
spills like any other. Only another increment can replace it; other statements get the 40001 of a changed row, so none
can store the snapshot's value.

**Cost:** Two more reads for each such row, and other increments wait for its lock. Rows with another transaction's
pending increment still take memory. So do changed rows under `SERIALIZABLE`, which [give 40001 at the limit](serializable-increment-exhausts-memory.md).

**Tests:** `test_bulk_escrow_increment_fails_under_repeatable_read` and
`test_increment_of_changed_rows_exceeds_memory`.
