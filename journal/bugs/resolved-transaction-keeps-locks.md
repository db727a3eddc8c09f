# An aborted transaction kept its locks after a failover of its home shard

**Found by** an independent model run that reproduced the known bugs.

**Symptom.** A client's connection became half-open, and the home shard's primary crashed. `tessera_resolve_xact` gave
`aborted`, but the retry waited for the transaction's row on another shard.

**Cause.** The home shard sent its `AbortNotice` over the transaction's connection, which a new primary does not know.

**Fix.** The coordinator that runs the lookup also sends the notice to all coordinators. Aborting at every change of a
participant's epoch would have released locks that a live client still relies on.

**Cost.** A lookup that gives `aborted` or NULL sends one message per coordinator event loop.

**Test.** `UnknownOutcome.AbortAfterAFailoverOfTheHomeShardReleasesTheOtherLocks`.
