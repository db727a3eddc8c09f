# `admin wait` succeeded just after a worker was paused

**Found by:** an independent model run that tested the operator's tools.

**Symptom:** For 800 ms after a pause, the command reported that every replica had caught up. A script would then stop
a second worker.

**Cause:** The controller answered from the last heartbeats, which preceded the command.

**Fix:** The command first waits until each ready node has sent two more heartbeats or is no longer ready. The first
of them can have been in transit.

**Cost:** Up to two heartbeat intervals before `--timeout` starts: 0.4 s, or 10 s in an idle cluster of 1,000 nodes.

**Tests:** `test_admin_wait_trusts_last_heartbeat`.
