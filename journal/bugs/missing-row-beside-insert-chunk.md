# A lock that found no row preceded a commit inside an earlier snapshot

A locking request by key that changes no row is repeated if its snapshot is below the bound of its round. The driver omitted the repetition while any other locking
request was in flight, and tested only the primary's ceiling. An `INSERT` has such a request when its input runs `SELECT ... FOR UPDATE` after a chunk has been sent.
A delayed commit of that row then got a timestamp inside a snapshot that had preceded the `INSERT`, although the `INSERT` had not seen it.

Now only a later request prevents the repetition. `CommitBound.LockThatFindsNoRowBesideAnInsertPrecedesADelayedCommit` reproduces it. No release had the bug.
