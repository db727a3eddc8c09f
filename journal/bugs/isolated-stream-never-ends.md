# A stream on an isolated coordinator sent keepalives without an end

**Found by:** an independent model run that tested clients and feeds.

**Symptom:** The client got neither changes nor an error, and never reconnected to another coordinator, while its slot's lag grew.

**Cause:** The stream waited for shards without a limit, and ignored each failure to save its slot.

**Fix:** After 20 s without a saved slot, the stream needs the coordinator's membership lease, and otherwise ends with 40001.
An outage of shard 0 alone still only pauses it.

**Cost:** Clients must reconnect after an outage of all shards that lasts over 20 s.

**Tests:** `ChangeStream.StreamOfAnIsolatedCoordinatorEnds`.
