# A paused coordinator blocked its share of the shared port (K29)

**Found by:** an independent model run that reproduced the documented limits.

**Symptom:** With one of two coordinators paused, about half of the new connections to the port of `cluster env` hung.

**Cause:** With `SO_REUSEPORT`, each coordinator had its own accept queue, which the kernel fills whether or not its process runs.

**Fix:** The coordinators accept from one socket. A starting one receives it from any running one through an abstract Unix
socket, after both have checked the other's user. Each waits for a random time before it accepts, which spreads the clients.
Coordinators that start while all others are paused share a second socket until one resumes. That socket at first got only
half of the connections. A BPF program of one instruction (`SO_ATTACH_REUSEPORT_CBPF`) now steers all of them to it.

**Cost:** Up to 1 ms for each new connection to that port.

**Tests:** `test_paused_coordinator_blocks_shared_port` in tests/integration/deployment/test_local_clusters.py, and `test_paused_coordinator_gets_no_new_connection`.
`test_restart_beside_paused_coordinator_blocks_shared_port` and `test_shared_port_after_restarts_beside_paused_coordinator` cover the second socket.
