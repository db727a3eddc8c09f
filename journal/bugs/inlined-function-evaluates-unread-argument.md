# An SQL function evaluates an argument that it does not read

**Found by:** a comparison with PostgreSQL's regression files for routines.

**Symptom:** With `nvl(a, b)` defined as `coalesce(a, b)`, `nvl(code, nextval(...))` advanced the sequence for every row. An
`iif` function ran the calls, and raised the errors, of both branches.

**Cause:** The inliner evaluated each volatile or large argument before the body. PostgreSQL puts the arguments into the body.

**Fix:** The inliner does the same, unless the function is strict, has `SET`, returns `record`, has a body more volatile than its
declaration, or reads such an argument twice. PostgreSQL then evaluates all arguments first, except for some strict functions,
where only their order differs. A function that only PostgreSQL inlines still evaluates all of them.

An independent model run found that the first version omitted writes in an `IN` list and in functions that PostgreSQL does not inline, and broke a view of 0.5.
All arguments are therefore still evaluated first if the body has `IN` or `ANY`, if an `IMMUTABLE` body has `||`, `concat` or `format`, or if an unread volatile argument has a column.

**Cost:** None.

**Tests:** `test_inlined_function_skips_unread_argument`, `test_inlined_function_skips_read_argument`. `test_unneeded_calls_remain` is an expected failure.
