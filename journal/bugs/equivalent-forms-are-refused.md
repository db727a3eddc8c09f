# Equivalent expressions did not match

**Found by:** An independent model run that tested clients and connectors.

**Symptom:** A repeated correlated `EXISTS` or `IN` gave 42803 in `GROUP BY` and 42P10 with `DISTINCT`. 42P10 also came
from `string_agg(DISTINCT c ... ORDER BY c)` on `char(n)`, and from `ON CONFLICT ... WHERE x = false` for an index
`WHERE NOT x`. `(a, b) = (SELECT x, y)` gave 42601.

**Cause:** The copies of a correlated test were unequal, the implicit cast hid the sort key, and the proof of
implication knew no boolean forms.

**Fix:** Each of these matches now. The row comparison gives 0A000 if its subquery lists several columns.
Plans do not depend on parameter values, so for `x = $1` in an arbiter's predicate the binder assumes the constant of a
partial index, and the statement gives 42P10 if the parameter has another value.

**Cost:** Parameters match only by equality, and only the first such index on the same keys. Other forms give 42P10, as in
PostgreSQL's generic plans.

**Tests:** equivalent_forms.sql and arbiter_parameters.sql in tests/sql/cases, `test_row_comparison_with_subquery` and
`test_arbiter_predicate_with_parameter`.
