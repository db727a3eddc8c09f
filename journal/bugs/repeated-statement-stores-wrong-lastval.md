# A repeated statement stored the wrong lastval

**Found by:** an independent model run that tested [repeated statements](read-committed-fails-after-lock-wait.md).

**Symptom:** `INSERT INTO lines (order_id) VALUES (lastval())` stored the line's own id instead of the order's.

**Cause:** The second attempt read the values that `nextval` had set in the undone one. Attempts after a stale plan
or a deadlock had the same gap.

**Fix:** Every attempt starts with the session's values from before the statement.

**Tests:** `test_repeated_statement_keeps_lastval` in tests/integration/locks/test_rechecks.py.
