# One statement could block a coordinator's event loop

**Found by:** an independent model run that tested resource limits.

**Symptom:** A 60 MB parameter, a result row with gigabytes of text, `pg_get_expr` and constant
expressions in DDL stalled other sessions for seconds to minutes. Planning ignored
`statement_timeout`.

**Cause:** This work ran directly on the loop, or in a computation that nothing interrupted.

**Fix:** It runs in `run_session_computation`, which detaches, charges and cancels it. Deferred
unique checks and concurrent rewrites still bind their index expressions on the loop. One function
call is interrupted only where it checks, as `LIKE` does.

**Cost:** Each call of `pg_get_expr` or `pg_get_*def` suspends its statement.

**Tests:** tests/integration/resources/test_statement_limits.py; `test_event_loops.py` in tests/integration.
