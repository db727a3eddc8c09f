# A `COPY` waited for the memory of a `COPY` that waited for its row lock

**Found by:** An independent model run that reviewed the fixes of backups and `COPY`.

**Symptom:** While a line of 10 MB waited for a row lock, each other `COPY` with a line above 1 MiB took 30 s on a
coordinator of 256 MiB. No release had this bug.

**Cause:** A [long line](long-copy-lines-exceed-budget.md) stayed charged until its response arrived.

**Fix:** The charge ends at most 2 s after the executor has received the line.

**Cost:** A line that waits for longer is outside the budget.

**Tests:** `test_copy_waits_for_its_lock_waiter`.
