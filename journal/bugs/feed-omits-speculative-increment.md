# A feed applied earlier publications to a speculative increment

**Found by:** a model run that looked for the cause of [an omitted escrow increment](feed-omits-increment-before-ddl.md) elsewhere.

**Symptom:** A transaction published a table and then incremented one of its hot rows. The feed omitted the increment.

**Cause:** An increment has no write history, so it counts as preceding all DDL of its transaction. Only escrow increments
took an exclusive lock after DDL.

**Fix:** Both kinds ask `IncrementWriter::can_buffer_increments`.

**Cost:** A transaction does not speculate after its own DDL on a table or publication.

**Tests:** `test_speculative_increment_follows_ddl`.
