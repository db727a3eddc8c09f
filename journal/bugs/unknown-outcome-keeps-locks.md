# A transaction stayed in progress, with its locks, after 08007

**Found by** an independent model run that reviewed the commit shortcuts.

**Symptom.** After one shard's outage of 7 s, a transaction had no verdict for 120 s, and its rows blocked readers and writers.

**Cause.** One response covers all shards of a `PrepareRequest`, so one shard's 08007 hid another's refusal. The
coordinator then forgot the transaction without a message. The refusing shard kept it open, because all sessions
share the connection that stands for a live coordinator.

**Fix.** Before it reports 08007, the driver sends `DisconnectRequest` to every participant. One that has not voted aborts,
and the others ask the home shard. Reporting the refusal instead would have missed the status `EXPIRED`, which also gives 08007.

**Cost.** One more kind of message.

**Test.** `UnknownOutcome.EndsAShardThatHasRefusedToVote`.
