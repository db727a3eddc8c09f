# Volatile subscripts ran in another order

**Found by:** An independent model run that compared SQL results with PostgreSQL's.

**Symptom:** `a[nextval('s'):nextval('s')]` was `a[1:2]` instead of `a[2:1]`. `SET a[nextval('s')] = nextval('s')` swapped the two values.

**Cause:** The operands ran in the order of the internal function's arguments.

**Fix:** With several volatile operands, the order is the container, the upper bounds, the lower bounds and the assigned value.

**Cost:** A temporary record for each such evaluation.

**Tests:** `test_slice_evaluates_upper_bound_first`, tests/sql/cases/subscript_evaluation_order.sql.
