# currval missed the nextval in a sorted window's argument

**Found by:** the project's own records, as a suspicion.

**Symptom:** `SELECT currval('s'), sum(nextval('s')) OVER (ORDER BY id)` returned the last value in each row. 253
generated queries were compared with PostgreSQL 15. With both calls in the select list, no result differed.

**Cause:** Window arguments are computed before the sort. PostgreSQL computes them between the output rows, and some
of them several times.

**Fix:** Such a dependency gives 0A000. Two differences remain, both in an order that SQL leaves open. A `nextval` in
an argument numbers the rows before the sort. Above a subquery with `nextval` whose order lets PostgreSQL omit the
sort, `currval` has the last row's value, and in PostgreSQL the next row's.

**Tests:** `test_window_argument_runs_before_sort` and `test_currval_beside_sorted_window`.
