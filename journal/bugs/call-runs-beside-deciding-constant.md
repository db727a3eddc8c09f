# A call runs although a constant decides the result

**Found by:** variants of the statements in PostgreSQL's regression files for routines.

**Symptom:** `charge(id) AND false`, `NULL + nextval(...)` and a strict function with a NULL literal ran volatile calls that
PostgreSQL omits.

**Cause:** The binder folded an expression only if all its operands were constant.

**Fix:** It replaces such an expression by its result if an operand is volatile and none returns a set. A parameter is no
constant here, as in the generic plans of PostgreSQL.

**Cost:** None.

**Tests:** `test_deciding_constant_removes_call`.
