# A repeated statement could lock rows out of order

**Found by:** an independent model run that tested [repeated statements](read-committed-fails-after-lock-wait.md).

**Symptom:** One of two queries with `ORDER BY id FOR UPDATE` got 40P01. Release 0.2 gave the other one 40001.

**Cause:** The second attempt keeps its locks, and its new snapshot has rows that sort before them. Always releasing
the locks would let the statement [starve](large-update-repeats-without-progress.md).

**Fix:** Such an attempt is a deadlock's preferred victim. Only then does the statement release the locks of all its
attempts, and it runs again. A wait that outlasts an undo with kept locks no longer counts as a persistent
deadlock, and neither does one that is not in the latest cycle.

**Tests:** `test_repeated_statement_breaks_lock_order`.
