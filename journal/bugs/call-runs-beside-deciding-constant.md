# A call runs although a constant decides the result

**Found by:** variants of the statements in PostgreSQL's regression files for routines.

**Symptom:** `charge(id) AND false`, `NULL + nextval(...)` and a strict function with a NULL literal ran volatile calls that
PostgreSQL omits.

**Cause:** The binder folded an expression only if all its operands were constant.

**Fix:** `remove_decided_calls` replaces such an expression by its result when the plan is finalized. A first attempt in the binder was undone: an independent model run showed that
it omitted writes that PostgreSQL makes, dropped columns before the checks of grouping and of an aggregate's level, and did not apply to cached statements.

- A constant records whether it is the result of something that PostgreSQL does not fold, such as `concat`, a domain check or a function with `SET`. Such a constant decides nothing.
- The plan is finalized after all checks of the binder, and every statement passes that step.
- The search does not enter a constant operand. Evaluating one that fails at each of its levels took quadratic time in an independent model run.
- A statement whose literals could decide a call gets no template.

A parameter decides nothing, as in PostgreSQL's generic plans. PostgreSQL's planner also calls an `IMMUTABLE` function that is not inlined. That needs the session here,
so such a call becomes the first operand of `AND` or `OR`, and [precedes a strict operator](immutable-null-keeps-call.md).
Before that step, and before NULL was followed through `NULLIF` and inlined `STRICT` functions, the counts were these. Of 1,500 random expressions that are dense in such constants, 208 made other calls than PostgreSQL in 0.6, and 34 with the fix, all of which also differed in 0.6.

**Cost:** A recurring simple query with a volatile session call and a condition on literals alone is planned each time.

**Tests:** `test_deciding_constant_removes_call`. `test_stable_operand_removes_write` and `test_folding_precedes_column_checks` guard against the first attempt's regressions.
`test_indirect_constant_keeps_call` has the later steps, and `ConstantOperands.*` counts the evaluations of a failing constant.
