# An aggregate of citext respected case in a mixed `IN` list

**Found by:** An independent model run that reviewed the fixes of citext.

**Symptom:** `max(login) IN ('JOE', max(alias))` was false for the citext value `joe` if `alias` is `text`. PostgreSQL 15 gives true.

**Cause:** The elements without columns get a common type. The binder missed the columns within aggregates and window
calls, so `'JOE'` became `text`. A `bigint` beside an aggregate of floats lost digits in the same way.

**Fix:** The operands of those calls count. A view's dump takes the binder's classification of each element.

**Cost:** Such a view of an earlier release now gives PostgreSQL's result.

**Tests:** `test_citext_aggregate_in_mixed_list`, tests/sql/cases/in_list_with_calls.sql.
