# A prepared write or locking query had the wrong snapshot after its arguments

**Found by:** an independent model run that tested nested statements.

**Symptom:** `EXECUTE` saw rows that a function in its arguments had written, where PostgreSQL does not. A modification also missed the commits during the evaluation of its arguments.

**Cause:** Both kinds kept the arguments' timestamp, with their own command id. In PostgreSQL a query keeps the whole snapshot, also with `FOR UPDATE`. A modification takes a new one, with the current command id, which an SQL function does not advance after its last statement.

**Fix:** A query adopts the arguments' snapshot. After volatile arguments, a modification takes its own, and continues the command of such a last statement.

**Cost:** After arguments that have written, a locking query gives 40001 instead of starting again for a changed row. A modification that continues a command never starts again.

**Tests:** `test_execute_ignores_writes_of_its_arguments`, `test_executed_write_follows_lock_wait_of_arguments`, `test_execute_follows_commands_of_its_arguments`.
