# A call with side effects before a set-returning one is refused

**Found by:** the review of the promises of 0.4 (W13).

**Symptom:** `SELECT nextval('s'), list_rows()` gave 0A000 if the second function or its arguments were volatile.

**Cause:** The arguments of all sets were evaluated before the other outputs, so the order of the calls would have differed from PostgreSQL's.

**Fix:** The earlier outputs compute their first value together with those arguments, in the order of the select list. A volatile SQL function keeps the refusal,
because PostgreSQL alternates between its rows and the other outputs.

A [repeated window call](window-calls-of-sort-keys.md) was refused for a similar reason, and a [subquery beside `FOR UPDATE`](locking-sort-refuses-subquery.md) still is.

**Cost:** None.

**Tests:** `test_calls_equal_postgres` in `test_postponed_outputs.py`. `test_ordered_calls_are_refused` is an expected failure.
