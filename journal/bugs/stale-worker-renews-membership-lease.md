# A worker with a stale map renews a removed coordinator's lease

**Found by:** an independent model run that tested membership leases and failure detection.

**Symptom:** A coordinator and a worker hung together, and resumed without a link to the controllers after
the coordinator's removal. In 5 of 16 runs, its transaction counted a migrated row twice and committed.
Release 0.2 has this bug too.

**Cause:** Any one worker confirms the membership, however long ago it heard from the leading controller.

**Fix:** Open.

**Tests:** `test_stale_worker_renews_membership_lease` in tests/reproductions.
