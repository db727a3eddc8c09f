# A shard with two replicas stayed down after an abandonment during a move

**Found by:** an independent model run that tested the operator's tools.

**Symptom:** The worker that had just become a shard's primary died and was abandoned. The shard never served again, until its survivor restarted.

**Cause:** The source and the survivor were a majority of the three members, so the takeover was not forced. The primary then removed the source, which left itself and the abandoned worker.

**Fix:** A primary that has a surplus member removes abandoned members first.

**Cost:** None.

**Tests:** `Replication.RemovesAnAbandonedMemberBeforeASurplusOne`.
