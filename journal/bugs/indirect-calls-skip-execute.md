# Indirect calls of stored expressions skipped EXECUTE

**Found by:** reading the code after [an earlier fix](inlined-functions-skip-execute.md).

**Symptom:** A role without `EXECUTE` ran a function in the condition of a `TRUNCATE` trigger. A table's expression also ran it through the
signature of another function: in a domain's check, or as a parameter's default, whose result a generated column showed.

**Cause:** Commands had to ask for authorization when they bound, and three did not: `TRUNCATE`, the check of indexes, and a concurrent rewrite.
A stored expression recorded only the functions and types that its text names.

**Fix:** `run_binding` authorizes. A command that only stores or compares its result must say so with `run_unauthorized_binding`.
If a called function has a defined type or a reference, the text is bound again to record its calls. Following the signature instead would
also refuse calls that pass every argument, or a value that already has the domain.

**Cost:** Planning a write binds such expressions instead of only decoding them.

**Tests:** `test_indirect_calls_need_execute`.
