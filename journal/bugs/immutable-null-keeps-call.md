# A call runs beside the NULL of an IMMUTABLE function

**Found by:** the list of known bugs.

**Symptom:** `nextval('ids') + get_offset()` advanced the sequence although the `IMMUTABLE` function, which is not inlined, returned NULL. PostgreSQL omits the call.

**Cause:** PostgreSQL's planner calls such a function if its arguments are constants. That needs the session here, so its result [decided nothing](call-runs-beside-deciding-constant.md).

**Fix:** The outermost of nested strict operators evaluates such calls first, once, and returns NULL if one of them does. A strict function with such an argument and a volatile one is not inlined.

The NULL is known only during the execution, so it does not pass other constructs: `f() > 0 AND g() + get_offset() IS NOT NULL` omits `g`, but still calls `f`.
A NULL through `NULLIF`, a simple `CASE` or an inlined strict function does remove the call: those bind their operand with a `kLet`, which counts as a constant if its value and body do.

**Cost:** None measured.

**Tests:** `test_immutable_null_keeps_call`, `test_immutable_null_passes_nullif`.
