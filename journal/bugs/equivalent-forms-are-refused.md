# Equivalent expressions did not match

**Found by:** An independent model run that tested clients and connectors.

**Symptom:** A repeated correlated `EXISTS` or `IN` gave 42803 in `GROUP BY` and 42P10 with `DISTINCT`. 42P10 also came
from `string_agg(DISTINCT c ... ORDER BY c)` on `char(n)`, and from `ON CONFLICT ... WHERE x = false` for an index
`WHERE NOT x`. `(a, b) = (SELECT x, y)` gave 42601.

**Cause:** The copies of a correlated test were unequal, the implicit cast hid the sort key, and the proof of
implication knew no boolean forms.

**Fix:** Each of these matches now. The row comparison gives 0A000 if its subquery lists several columns.

**Cost:** None.

**Tests:** tests/sql/cases/equivalent_forms.sql and `test_row_comparison_with_subquery`.

**Still open:** A parameter in an arbiter's predicate gives 42P10, because plans do not depend on parameter values
(`test_arbiter_predicate_with_parameter`). No fix was tried.
