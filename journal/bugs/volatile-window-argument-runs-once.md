# A volatile argument of a window function ran once for each input row

**Found by:** An independent model run that compared SQL results with PostgreSQL's.

**Symptom:** `first_value(nextval('s')) OVER ()` gave 1, 1 instead of 1, 2. `lag` called a volatile default that it did not use.

**Cause:** All arguments were projected before the window's sort.

**Fix:** `lag`, `lead`, `first_value`, `last_value` and `nth_value` return the columns of the selected row, and a later
projection evaluates the volatile argument.

**Cost:** One more window call for each column in such an argument.

**Tests:** `test_volatile_window_argument_runs_for_each_use`, tests/sql/cases/volatile_window_arguments.sql.

**Replaced:** That fix left aggregates over moving frames wrong, and windows with other volatile operands. The window operator
[now evaluates the arguments itself](../evaluation-order.md) (`test_volatile_argument_runs_for_each_frame`,
`test_volatile_argument_beside_volatile_aggregate`).
