# Small chunks made large upserts deadlock

**Found by:** an independent model run that tested the fixes of memory accounting.

**Symptom:** With little memory, up to 13 of 60 upserts with `RETURNING` got 40P01. No release had this.

**Cause:** The fix for parallel `COPY` also shortened the chunks of `INSERT`, which cannot run again once it has
returned a chunk's rows.

**Fix:** Only `COPY` sends small chunks.

**Cost:** The chunks of `INSERT ... SELECT`, up to 24 MiB for each statement, are not charged to the budget.

**Tests:** `test_small_chunks_deadlock_upserts` in tests/integration/resources/test_large_upserts.py.
