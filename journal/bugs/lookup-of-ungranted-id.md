# A lookup aborted a transaction of a future id block

**Found by** the audit in [statement-atomicity.md](../statement-atomicity.md), which left it open.

**Symptom.** `pg_xact_status` gave `aborted` instead of 22023, and the transaction that later got the id failed with 40001.

**Cause.** Only coordinators were asked whether an id was in the future, and each knows only its own blocks.

**Fix.** The primary of shard 0, which grants the blocks, is asked too. Without its response, the lookup still fences the id.

**Cost.** One more concurrent request per lookup.

**Test.** `IdBlocks.LookupDoesNotAbortAnIdOfTheNextBlock`.
