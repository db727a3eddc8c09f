# The volatile window calls of sort keys are refused or run too late

**Found by:** the list of known bugs (W13), and a comparison of random variants with PostgreSQL.

**Symptom:** `SELECT sum(nextval('s')) OVER () ORDER BY -sum(nextval('s')) OVER ()` gave 0A000. With `max` in the select list it ran, but the two calls got each other's sequence values.

**Cause:** PostgreSQL computes the sort keys first, and postpones the other volatile outputs. The calls ran in the order of the text, which is also why an earlier attempt failed.
An `ORDER BY` expression with such a call did not match an equal output.

**Fix:** With one window and no `DISTINCT ON`, a key means the first equal output, the calls within keys stay separate, and they run first. An output that contains a whole key keeps the refusal.

Of 1,500 random queries, 0.7 refused 573 and returned other values than PostgreSQL for 132. Now 64 are refused, and the others agree.

**Cost:** None.

**Tests:** `test_calls_equal_postgres` in `test_postponed_outputs.py`. `test_ordered_calls_are_refused` is an expected failure.
