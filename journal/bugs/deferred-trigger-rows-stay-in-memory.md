# The rows of deferred triggers stayed in memory

**Found by:** an independent model run that tested privileges and limits.

**Symptom:** 6,000 single-row inserts of 100 KB under a deferred trigger took a coordinator past 1.4 GiB.

**Cause:** Only a statement with more than 256 KiB of rows spilled them, each to a file of its own. The others kept their rows and a buffer of
the same size, and were compared only with a constant limit of 2 GiB.

**Fix:** Once the queue has 4 MiB, rows of more than 512 bytes go to the transaction's one file. The rest of the queue is charged to the
[session's account](small-objects-escape-memory-budget.md).

**Cost:** In such a transaction, a write to the file for each statement, and a read at the commit. Very many statements with deferred events give 53200.

**Tests:** `test_rows_of_deferred_trigger_spill`.
