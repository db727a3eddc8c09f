# A suspected worker was shown as not responding

**Found by:** an independent model run that tested the console and failure detection.

**Symptom:** A worker was paused for 0.3 s, and the controllers then died. `tessera_node_probes` said that it did not respond, although it did.

**Cause:** The last map marked the worker as suspected, so the coordinator refused all requests to it, including the probe.

**Fix:** A blocked address still receives `RpcIdleQuery`, which changes no state.

**Cost:** The view waits its 2 s also for a paused worker that the map marks as failed.

**Tests:** `SharedLink.BlockedAddressReceivesOnlyProbes`.
