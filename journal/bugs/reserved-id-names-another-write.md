# A reserved transaction id named another write

**Found by** an independent model run that tested clients and connectors.

**Symptom.** A payment was applied twice, because its id was `aborted` after asyncpg had silently prepared the write
again. Another was dropped, because the next client of PgBouncer committed under its id.

**Cause.** Every error ended a reservation, and nothing else did. A write in the reserving transaction, as in a pipeline
or after a driver's implicit `BEGIN`, skipped it.

**Fix.** `IdReservation` has the rules of [retries.md](../../docs/guide/retries.md#autocommit-writes). After 0A000, only a `Parse` of
the same text revives the id, so that an unrelated write cannot take it. An id that a shard has seen is never used again,
because a delayed abort could hit the second transaction; that repetition gets 40001.

No fix is possible for two autocommit statements behind a pool in transaction mode: the write arrives on another session
with nothing that identifies its client. The guide now prescribes a transaction block there.

**Cost.** A program that reserves an id inside a transaction and then writes in it gets that id, or 55000, at once.

**Test.** `tests/integration/commits/test_reserved_ids.py`.
