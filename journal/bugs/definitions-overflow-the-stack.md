# Definitions that expand each other killed the coordinator

**Found by:** two independent model runs, which tested limits and backups.

**Symptom:** A parameter default that calls its own function, five domains with deep checks, or an assignment target with 150,000 fields overflowed the stack.

**Cause:** Each recursion counted its own depth, and the binding of a default or check started again at 0. The target's path had no limit.

**Fix:** `check_stack_depth` measures the stack itself. The conversion of parse trees, the binding of each expression and query, and the construction of each expression
node call it, so a new kind of expansion cannot omit it. The grammar, which has no such check, moves to a new stack if too little remains. Evaluation needs no
check, because expression trees have a limited height. A target has at most 1,000 elements.

**Test:** `test_deep_expansion_is_refused`.
