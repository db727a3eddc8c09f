# A forced takeover waits for a removed worker

**Found by:** an independent model run that tested commits, replication and recovery under faults.

**How it showed:** A replica was down while another was moved and its worker removed. After the two remaining workers
had been abandoned, the shard stayed unavailable. The removed worker could not be abandoned.

**Cause:** `ShardTakeover::count_votes` needs the vote of each member of the surviving log that is not abandoned, even
if the map has no such node.

**Fix:** Open.

**Test:** `test_abandonment_waits_for_removed_worker` in tests/reproductions/lost_data/test_outdated_node_records.py.
