# A volatile argument of a window function ran once for each input row

**Found by:** An independent model run that compared SQL results with PostgreSQL's.

**Symptom:** `first_value(nextval('s')) OVER ()` gave 1, 1 instead of 1, 2. `lag` called a volatile default that it did not use.

**Cause:** All arguments were projected before the window's sort.

**Fix:** `lag`, `lead`, `first_value`, `last_value` and `nth_value` return the columns of the selected row, and a later
projection evaluates the volatile argument.

**Cost:** One more window call for each column in such an argument.

**Tests:** `test_volatile_window_argument_runs_for_each_use`, tests/sql/cases/volatile_window_arguments.sql.

**Still open:** PostgreSQL evaluates the argument of an aggregate again for each frame whose start has moved
(`test_volatile_argument_runs_for_each_frame`). A projection cannot do that, because it has one evaluation for each result,
and the window operator cannot wait for a session function. No other fix was attempted.
The bug also remains in a window with another stable or volatile operand that runs before the sort
(`test_volatile_argument_beside_volatile_aggregate`). There, the fix
[changed the order of calls](window-arguments-change-call-order.md) and was undone.
