# A worker with a stale map renews a removed coordinator's lease

**Found by:** an independent model run that tested membership leases and failure detection.

**Symptom:** A coordinator and a worker hung together, and resumed without a link to the controllers after
the coordinator's removal. In 5 of 16 runs, its transaction counted a migrated row twice and committed.
Release 0.2 has this bug too.

**Cause:** Any one worker confirms the membership, however long ago it heard from the leading controller.

**Fix:** One worker's confirmation counts from its last answered heartbeat. Without controllers, the lease needs a majority
of one shard's workers, and a worker without a map confirms nothing. The other coordinators start the grace period only
once they have seen that no shard has a majority of workers with an older map.

**Cost:** A coordinator gets 40001 if it reaches no shard's majority while the controllers are down too. A removed
coordinator counts as unreachable for as long as a majority of some shard's workers has been unreachable since the removal.

**Tests:** `test_stale_worker_renews_membership_lease` in tests/integration/recovery/test_membership_leases.py, and `MembershipLease.*`.
