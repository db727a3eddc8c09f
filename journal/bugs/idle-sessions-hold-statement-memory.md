# Idle sessions held the coordinator's statement memory

**Found by:** an independent model run that tested memory accounting.

**Symptom:** 20 pooled sessions each ran one `INSERT` of 30,000 parameters, one at a time. At 256 MiB,
13 of them got 53200.

**Cause:** A prepared statement, also the unnamed one, kept its syntax tree, its plan and their charges
until it was replaced or closed.

**Fix:** The charged statements of idle sessions can have an eighth of the share. A further one is
reduced to its text and description. Bind or `EXECUTE` compiles it again, with the original parameter
types and interpretation of literals.

**Cost:** Such a statement is compiled for each use. A text above 4 MiB stays charged.

**Tests:** `test_idle_sessions_release_large_plans` and `test_evicted_statement_keeps_its_meaning` in
tests/integration/resources/test_memory_refusals.py.
