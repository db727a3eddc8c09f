# A connection that became half-open within a request kept its locks

**Found by** an independent model run that tested clients and connectors.

**Symptom.** `run_exactly_once` retried without end behind the locks of its first attempt, whose connection had stalled
during `executemany` or `COPY`.

**Cause.** `idle_in_transaction_session_timeout` started only at ReadyForQuery, as in PostgreSQL.

**Fix.** In a transaction block, it also limits each wait for the client to send or accept a byte. `statement_timeout`
in the recipe would not have covered the gaps of a pipeline.

**Cost.** With that setting, a client that pauses for so long within a `COPY`, a pipeline or a result loses its connection.

**Test.** `test_commits_once_if_the_connection_becomes_half_open_within_a_request`.
