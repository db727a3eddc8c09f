# A repeated statement can lock rows out of order

**Found by:** an independent model run that tested [repeated statements](read-committed-fails-after-lock-wait.md).

**Symptom:** One of two queries with `ORDER BY id FOR UPDATE` gets 40P01. Release 0.2 gave the other one 40001.

**Cause:** The second attempt keeps its locks, and its new snapshot has rows that sort before them.

**Fix:** Open. Releasing the locks lets the statement [starve](large-update-repeats-without-progress.md). The
repetition stays, because in one load it replaced about 4,600 errors by 16.

**Tests:** `test_repeated_statement_breaks_lock_order`, an expected failure.
