# Stalled handshakes made a coordinator refuse logins

**Found by:** an independent model run that tested limits.

**Symptom:** Clients that stopped in their TLS handshakes filled the sessions that the limit of open files allows. Other clients got 53300 for 60 s.

**Cause:** A connection reserved its session when it was accepted.

**Fix:** Only authenticated connections count as sessions, so a client on one of the last 64 descriptors overtakes the stalled ones.
While no descriptor is free, every login that has waited 20 s for its client is closed. Closing the oldest login at once was rejected: in a
login storm it disconnects healthy clients, which get no error during a handshake.

**Cost:** A surplus client can be refused after its authentication instead of before it.

**Still open:** Stalled clients that take every descriptor delay new connections by 20 s (`test_stalled_logins_delay_new_connections`). A timeout of 1 s made that test pass, but disconnected
808 of the 1,000 healthy clients of `test_surplus_clients_leave_descriptors_for_nodes`, and was discarded. Before its authentication, nothing tells a stalled client from a slow one.

**Tests:** `test_stalled_handshakes_refuse_logins`.
