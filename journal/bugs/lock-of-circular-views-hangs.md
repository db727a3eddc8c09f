# LOCK TABLE of circular views never returned

**Found by:** PostgreSQL's regression test `lock`.

**Symptom:** The statement ran until its timeout.

**Cause:** It followed the sources of each view recursively, and never noticed a cycle.

**Fix:** Each view is visited once.

**Cost:** None.

**Tests:** `test_lock_of_circular_views_hangs`.
