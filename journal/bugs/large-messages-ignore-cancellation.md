# Large messages ignored cancellation before they ran

**Found by:** an independent model run that tested memory accounting.

**Symptom:** Behind four slow compilations, a statement with a timeout of 500 ms returned after 7 s.
A cancel request during a large Bind or the parsing of a large Query was lost.

**Cause:** Work in the queue of the thread pool could not be withdrawn. Bind and parsing had no
`StatementScope`.

**Fix:** A cancellation withdraws queued work, and both steps have a scope.

**Cost:** `statement_timeout` now applies to these steps.

**Tests:** `test_large_bind_and_parsing_obey_statement_timeout` in
tests/integration/resources/test_memory_refusals.py. The withdrawal of queued work has no automated
test: the one that was tried also passed without the fix. The original case now returns after 0.5 s.
