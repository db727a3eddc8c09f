# An SQL function computes its whole set below a LIMIT

**Found by:** a comparison with PostgreSQL's regression files for routines.

**Symptom:** `SELECT list_ids() LIMIT 1` called `nextval` for every row of the function's query. PostgreSQL runs that query only as far as the caller reads.

**Cause:** A call returns its set as one array.

**Fix:** The planner passes the query's `LIMIT` and `OFFSET`, or the single row of `EXISTS`, to a volatile SQL function in its select list.
The `LIMIT` of an enclosing query that only projects is copied to its subquery. A second call gets the same bound instead of the remainder, and a `FETCH` gives none. Those need a call that can be
suspended between two rows, which was not attempted.

**Cost:** None.

**Tests:** `test_limit_stops_set_of_sql_function`, `test_outer_limit_stops_set_of_sql_function`. `test_unneeded_calls_remain` is an expected failure.
