# A feed mixed the definition numbers of two transactions

**Found by:** an independent model run that tested change feeds with skewed clocks.

**Symptom:** One transaction removed a table from a publication and added it again. Another, with unrelated DDL, wrote that table and
committed in the same nanosecond. Its row was never sent. If the first recreated the publication, the stream ended with 42704.

**Cause:** Each transaction numbered its definition changes from 1, and a stream sorts all changes of a timestamp by number. So a write's
number could fall between two changes of the other transaction.

**Fix:** The numbers start at a hash of the transaction id. See [the design](../change-stream.md#ddl-within-a-transaction) for the remaining probability of an overlap.

**Cost:** Up to 4 more bytes for each write that follows DDL in its transaction.

**Tests:** `ChangeStream.WriteIgnoresTheDefinitionNumbersOfACommitWithTheSameTimestamp`.
