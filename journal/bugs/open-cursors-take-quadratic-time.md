# Opening many cursors took quadratic time

**Found by:** an independent model run that tested limits.

**Symptom:** One transaction needed 18 s to open 20,000 cursors, and 0.06 s for 2,500.

**Cause:** Each batch of a cursor added up the rows of all cursors, to decide whether it spills.

**Fix:** The table of cursors keeps that sum.

**Cost:** None.

**Tests:** `test_open_cursors_take_linear_time`.
