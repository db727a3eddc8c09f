# The console showed dead workers as alive when the controllers died first

**Found by:** an independent model run that tested the console in a browser.

**Symptom:** After the controllers and then two workers were killed, the console named no unavailable shard, showed "6 of 6 alive", and preselected
a dead worker as a move's target.

**Cause:** It read only `tessera_nodes.is_alive`, which a leading controller updates. An unknown load counted as 0.

**Fix:** While no controller leads, it joins `tessera_node_probes`, for which the coordinator contacts each node. A column in `tessera_nodes` would
make every query of that view wait for paused nodes. Targets with an unknown load are listed last.

**Cost:** One request to each node every 2 s for each open console, only without a leader.

**Tests:** `test_unavailable_shards_are_named_without_controllers`.
