# A constant from a row constructor removes a call that PostgreSQL makes

**Found by:** the list of known bugs, as a regression of [deciding constants](call-runs-beside-deciding-constant.md), and variants of its case.

**Symptom:** `f() + CASE WHEN (1, 1) IS NULL THEN 1 END` and `f() > 0 AND (1, 1) > (1, 2)` did not call `f`. Neither did `x + f()` over a subquery with
`(ROW(NULL, g())::pair).x`. Conversely, `(1, NULL + f()) < (1, g())` and `(f(), 1)::pair IS NULL` called it.

**Cause:** The binder expands these forms into tests of single fields, which were folded. PostgreSQL keeps the test of a constant row and every ordering comparison of rows,
and does not merge a subquery whose text has a volatile call. A volatile comparison was exempt as a whole, including its operands.

**Fix:** The constant tests are marked as runtime results, and so are the constant outputs of a select list with a volatile call. A volatile pair of fields is compared
through a record, so only its operands are folded. The null test of a volatile row with a cast is split into its fields.

In 9,000 random expressions that are dense in these forms, 752 now make PostgreSQL's calls and did not in 0.7, and 632 still differ. All but three of those only make more calls, and one of them agreed in 0.7.
Two of the three have a column in an unselected field of a row within `IN`. No difference came from `IN` with an inlined NULL, which had been seen once.

**Cost:** None.

**Tests:** `test_null_from_row_removes_call`, `test_row_operands_make_calls_of_postgres`.
