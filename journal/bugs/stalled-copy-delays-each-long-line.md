# A stalled COPY delayed each long line of the others

**Found by:** an independent model run that tested memory accounting.

**Symptom:** While one client stalled within a line of 10 MB, three lines of 6 MB took 90 s.

**Cause:** Each line had its own timeout of 30 s for the memory of long lines.

**Fix:** After a timeout, a `COPY` does not wait again until one of its lines has obtained that memory. A line whose
client has sent nothing for 2 s gives up its charge, and obtains it again when data arrives.

**Cost:** Until then those lines are not charged. A client that sends a few bytes every second still causes one wait of 30 s.

**Tests:** `test_stalled_copy_delays_another_copy_once` and `test_stalled_copy_releases_line_memory` in
tests/integration/resources/test_memory_refusals.py.
