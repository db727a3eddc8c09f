# A committed statement lost its result when memory was low

**Found by:** an independent model run that tested memory accounting.

**Symptom:** While other sessions held the coordinator's share, an autocommit `UPDATE ... RETURNING` of a
large value committed and gave 08007.

**Cause:** The text of a result row was charged, and refused, after the commit.

**Fix:** After a commit, only the memory beyond eight times the size of the row's values is charged.

**Cost:** That memory is outside the budget, for one row per session. A text that expands further, such
as that of a huge `numeric` array, can still give 08007.

**Tests:** `test_committed_result_is_not_refused` in tests/integration/resources/test_memory_refusals.py.
