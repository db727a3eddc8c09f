# A session hung after a large Query got 53200

**Found by:** an independent model run that tested memory accounting.

**Symptom:** Of 64 sessions that sent `INSERT` statements of 3 MiB to a 256 MiB coordinator, 26 never
got another response.

**Cause:** The remainder of a refused message is read as CopyData, which was charged and refused too.
The session sent a second error and then discarded messages until a Sync, which a client of the simple
protocol never sends. The remainder also ended the idle state, so SIGTERM waited for the session. A refused
Parse kept the previous unnamed statement.

**Fix:** CopyData outside a `COPY` is discarded without a charge. Its buffer is limited to about 1 MiB.
A refused Query or unnamed Parse closes the unnamed statement.

**Cost:** None.

**Tests:** `test_refused_query_gets_one_error` and `test_refused_parse_closes_the_unnamed_statement` in
tests/integration/resources/test_memory_refusals.py.
