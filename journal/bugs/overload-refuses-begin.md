# An overloaded coordinator refused BEGIN and the resets of pools

**Found by** an independent model run that tested clients and connectors.

**Symptom.** JDBC sends `BEGIN` together with the first statement. `BEGIN` got 40001, so a debit committed by itself.
asyncpg's pool raised the 40001 of its reset for an `INSERT` that had committed, and the retry paid twice.

**Cause.** The timeout of the admission queue failed whatever message was waiting.

**Fix.** The session keeps the error for the transaction's first statement that uses a table.

**Cost.** An overload only delays statements without tables, by up to 1 s.

**Test.** `TransactionBlockTest.OverloadFailsOnlyAStatementThatUsesATable`.
