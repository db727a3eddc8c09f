# Long lists in two commands blocked an event loop

**Found by:** an independent model run that tested privileges and limits.

**Symptom:** `SET CONSTRAINTS` with 200,000 names blocked a loop for 20 s, and a function with 60,000 `SET` clauses for 8 s, despite `statement_timeout`.

**Cause:** Both searched a list for each element, and neither yielded.

**Fix:** `SET CONSTRAINTS` resolves each name once, yields, and checks for a cancellation. A routine can have 1,000 `SET` clauses, because each
call applies them one by one too.

**Cost:** 54000 above that limit.

**Tests:** tests/integration/resources/test_long_lists.py.
