# A cursor kept the role of its opening

**Found by:** an independent model run that tested routines.

**Symptom:** A cursor that a `SECURITY DEFINER` function returned evaluated `current_user`, privilege functions and stored functions as the owner. So did a cursor after `SET ROLE`.

**Cause:** `DECLARE` computed the first row or all rows, and the workers got the value of `current_user` once.

**Fix:** A cursor with session calls [computes each row in `FETCH`](unread-rows-made-calls.md), and evaluates the calls of its select list on the coordinator. A condition that does not depend on the rows is still evaluated once, at the first `FETCH`, as in an index scan of PostgreSQL.

**Cost:** The workers send the columns of such a select list instead of its results.

**Tests:** `test_cursor_uses_role_of_fetch`, `test_cursor_keeps_role_of_its_opening`.
