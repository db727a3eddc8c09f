# A stream sent parts of transactions while its slot was being invalidated

**Found by:** an independent model run that tested the core under faults.

**Symptom:** A stream that was catching up sent 11 of a transaction's 16 rows with `Commit`, and gave 55000 only
afterwards.

**Cause:** The end of the last slot drops the change index. A read tested for the index only before its first
suspension, and took the empty scan for the end of the changes.

**Fix:** Each read tests for the index afterwards too.

**Cost:** None.

**Tests:** `ChangeStream.ReadDuringTheInvalidationOfTheLastSlotOmitsNoChange`.
