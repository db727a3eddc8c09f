# A call runs although a constant decides the result

**Found by:** variants of the statements in PostgreSQL's regression files for routines.

**Symptom:** `charge(id) AND false`, `NULL + nextval(...)` and a strict function with a NULL literal ran volatile calls that
PostgreSQL omits.

**Cause:** The binder folded an expression only if all its operands were constant.

**Fix:** None. Replacing such an expression by its result was tried and undone. An independent model run showed that it omitted writes that PostgreSQL makes,
because the binder's constants include the results of calls that PostgreSQL does not fold. It also dropped columns before the checks of grouping and of an aggregate's level,
and did not apply to cached statements. A fix must know each constant's origin, and run after those checks.

**Cost:** None.

**Tests:** `test_deciding_constant_removes_call` is an expected failure. `test_stable_operand_removes_write` and `test_folding_precedes_column_checks` guard against those regressions.
