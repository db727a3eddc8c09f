# A large SERIALIZABLE increment got 53200

**Found by:** an independent model run that tested [the fix for REPEATABLE READ](bulk-escrow-increment-fails.md).

**Symptom:** An increment of 400,000 escrow rows that another transaction had changed gave 53200, which clients do not retry.

**Cause:** Increments cannot spill, and `SERIALIZABLE` cannot keep the exclusive lock of a changed row, so all of them stayed in memory.

**Fix:** Shortly before the worker would refuse the memory, the statement takes the exclusive lock, which gives 40001 as in PostgreSQL.
Doing so as soon as the transaction spills was rejected, because smaller transactions that now commit would fail.

**Cost:** The last sixteenth of the share is not used for such increments.

**Tests:** `test_serializable_increment_of_changed_rows_exceeds_memory`.
