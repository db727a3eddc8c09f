# PG_CONTEXT lacked the calling routines

**Found by:** a run of PostgreSQL 15's regression files for PL/pgSQL, triggers, functions, procedures, row types, domains and cursors on both servers.

**Symptom:** `GET DIAGNOSTICS ... = PG_CONTEXT` had only the innermost routine, so an audit trigger stored an incomplete call stack.

**Cause:** A routine did not know its callers.

**Fix:** Each level of the statement stack names its routine and the running statement.

**The other differences of that run** were refusals, input that only PostgreSQL refuses, orders that SQL leaves open, and the text of plans and
definitions. One result remains different: after `search_path` changes within a block, PostgreSQL can resolve the type name of a declared variable again.

**Cost:** None.

**Test:** `test_context_lists_all_routines`.
