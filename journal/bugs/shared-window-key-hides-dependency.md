# A shared window key hid the dependency of an argument

**Found by:** An independent model run that tested recent fixes of the planner.

**Symptom:** `SELECT nextval('s'), sum(currval('s')) OVER (ORDER BY nextval('s'))` gave the sums 1, 3, 6, 10 instead of
`0A000`. PostgreSQL gives 4, 8, 12, 16.

**Cause:** [Sharing the key](volatile-window-key-runs-twice.md) replaced the output with a column before the check.

**Fix:** The planner also checks the shared expressions, before it replaces them.

**Cost:** None.

**Tests:** `test_window_argument_depends_on_shared_key`.
