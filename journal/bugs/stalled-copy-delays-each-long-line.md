# A stalled COPY delayed each long line of the others

**Found by:** an independent model run that tested memory accounting.

**Symptom:** While one client stalled within a line of 10 MB, three lines of 6 MB took 90 s.

**Cause:** Each line had its own timeout of 30 s for the memory of long lines.

**Fix:** After a timeout, a `COPY` does not wait again until one of its lines has obtained that memory.

**Cost:** Until then its lines are not charged.

**Tests:** `test_stalled_copy_delays_another_copy_once` in
tests/reproductions/hangs/test_memory_refusals.py.
