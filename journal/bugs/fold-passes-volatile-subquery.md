# A constant in a subquery removes a call of the enclosing query

**Found by:** an independent model run that tested [deciding constants](call-runs-beside-deciding-constant.md).

**Symptom:** `SELECT bonus + log_call(1) FROM view` omitted the call if `bonus` was a `VOLATILE` SQL function that inlines to NULL.

**Cause:** PostgreSQL does not merge a subquery that calls a `VOLATILE` function, and tests that before it inlines. Here the folding followed both steps.

**Fix:** Within a view or a subquery, the inlined result of such a function decides nothing.

**Cost:** It then also removes no call of its own query level, as in 0.6.

**Tests:** `test_folding_omits_call_beside_subquery_column`.
