# A dead coordinator stopped the expiry of commit barriers

**Found by:** an independent model run that read the code of replication.

**Symptom:** While a dead coordinator was not removed, the barriers of status lookups accumulated in the shards' memory and checkpoints.

**Cause:** A barrier's retention started only after every coordinator had answered that it will not assign its id.

**Fix:** Only live coordinators are asked. The retention starts again if another one returns.

**Cost:** A coordinator that resumes after a pause of over 24 h can get 40001 for ids below one that a client has guessed and looked up meanwhile.

**Tests:** `DecisionExpiry.DeletesABarrierBesideADeadCoordinator`.
