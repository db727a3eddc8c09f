# A transaction as old as the retention period committed on one shard only

**Found by** two independent model runs, which tested the commit protocol and reviewed its shortcuts.

**Symptom.** With `--decision-retention 1`, an acknowledged transfer kept its credit and lost its debit. It took a status
lookup or a coordinator's crash during the commit.

**Cause.** `resolve_transaction` took an applied `EXPIRE` entry for a commit barrier. The primary refuses the expired ids
only once that entry is applied, so a vote or `COMMIT` could follow it in the log. A lookup between the two reported
`EXPIRED`, which aborts prepared shards.

**Fix.** `ABORTED` and `EXPIRED` follow only an applied `COMMIT_BARRIER` for that id. I audited the other sources of a
verdict: each rests on an applied vote, commit or barrier, or on a refusal by the only primary that has the writes.

**Cost.** Each lookup of an expired id writes a log entry.

**Test.** `Shapes/CommitAtExpiry.*`, with the mutation `expiry_counts_as_commit_barrier`.
