# A dead coordinator stopped the expiry of commit barriers

**Found by:** an independent model run that read the code of replication.

**Symptom:** While a dead coordinator was not removed, the barriers of status lookups accumulated in the shards' memory and checkpoints.

**Cause:** A barrier's retention started only after every coordinator had answered that it will not assign its id.

**Fix:** A coordinator also answers whether it owns the id's block, which settles the question without the others.

**Still open** for the dead coordinator's ids, and for the blocks that no running process uses any longer. 99bc75f1 asked only the live coordinators, and was undone. A paused coordinator counts as dead too, so after a pause
beyond the retention period, its ids below a looked-up one had expired. `test_fence_of_future_id_expires_no_live_ids` forbids that. Removing the dead coordinator ends the leak.

**Cost:** One field in a response.

**Test:** `test_dead_coordinator_keeps_fences`, whose case `dead_owner` is an expected failure.
