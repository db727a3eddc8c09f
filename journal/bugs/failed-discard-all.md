# A failed DISCARD ALL passed a session's role to the next client

**Found by** an independent model run that tested clients and connectors.

**Symptom.** Behind PgBouncer, a client inherited `search_path` and `SET ROLE`, and wrote to another tenant's table.

**Cause.** `DISCARD ALL` could not drop a temporary schema during an outage. Its rollback restored the settings, and
PgBouncer ignores the error. A later error of the same pipeline undid it too.

**Fix.** `DISCARD ALL` commits at once, as in PostgreSQL. If it fails, the connection ends.

**Cost.** A client to which the pool has already given that connection loses it.

**Test.** `TransactionBlockTest.FailedDiscardAllEndsTheConnection` and `LaterErrorOfAPipelineDoesNotUndoDiscardAll`.
