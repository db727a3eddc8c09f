# A dead coordinator stopped the expiry of commit barriers

**Found by:** an independent model run that read the code of replication.

**Symptom:** While a dead coordinator was not removed, the barriers of status lookups accumulated in the shards' memory and checkpoints.

**Cause:** A barrier's retention started only after every coordinator had answered that it will not assign its id.

**Open.** 99bc75f1 asked only the live coordinators, and was undone. A paused coordinator counts as dead too, so after a pause beyond the retention period, its ids below a
looked-up one had expired. `test_fence_of_future_id_expires_no_live_ids` forbids that, and failed in a run of CI. Removing the dead coordinator ends the leak.

**Test:** `test_dead_coordinator_keeps_fences`, an expected failure.
