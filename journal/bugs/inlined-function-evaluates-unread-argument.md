# An SQL function evaluates an argument that it does not read

**Found by:** a comparison with PostgreSQL's regression files for routines.

**Symptom:** With `nvl(a, b)` defined as `coalesce(a, b)`, `nvl(code, nextval(...))` advanced the sequence for every row. An
`iif` function ran the calls, and raised the errors, of both branches.

**Cause:** The inliner evaluated each volatile or large argument before the body. PostgreSQL puts the arguments into the body.

**Fix:** The inliner does the same, unless the function is strict, has `SET`, returns `record`, has a body more volatile than its
declaration, or reads such an argument twice. PostgreSQL then evaluates all arguments first, except for some strict functions,
where only their order differs. A function that only PostgreSQL inlines still evaluates all of them.

An independent model run found that the first version omitted writes in an `IN` list and in functions that PostgreSQL does not inline, and broke a view of 0.5.
Release 0.6 therefore made exceptions, whose causes are now removed:

| Exception | Cause | Fix |
|---|---|---|
| The body has `IN` or `ANY` | A list stopped at its first match, also in `1 IN (f(), g())` outside a function. PostgreSQL evaluates all elements | A list with a volatile or session call does so too |
| An `IMMUTABLE` body has `\|\|` | Only the overloads that convert an operand are `STABLE` in PostgreSQL | The test is that of [deciding constants](call-runs-beside-deciding-constant.md) |
| An unread argument has a column | The column determines an aggregate's level, and must be grouped | The argument stays in a branch that is never taken |
| The function has had a `GRANT` or `REVOKE` | An inlined call needs `EXECUTE` even if the plan omits it | It is inlined if an argument is volatile. Including stable session calls gave needless 42501 errors in an independent model run |

A body that calls another stored function is not inlined. An attempt loaded the functions that an unquoted body refers to with each statement, and inlined such a body if an argument was volatile.
That fixed the reported case, but no quoted body. For two mutually recursive functions it omitted a call that PostgreSQL makes, so it was discarded.

**Cost:** After a `REVOKE`, such a call with a volatile argument needs `EXECUTE` even in a branch that a constant excludes.

**Tests:** `test_inlined_function_skips_unread_argument`, `test_inlined_function_skips_read_argument`, `test_inlined_function_evaluates_unused_branch`,
`test_privileges_do_not_affect_inlining`, `test_omitted_call_needs_execute`. `test_unneeded_calls_remain` is an expected failure for a body that calls another stored function.
