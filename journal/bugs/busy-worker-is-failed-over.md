# A worker that was busy with a large key was failed over

**Found by:** CI, in `test_key_of_nearly_the_maximum_row_size` on a loaded machine.

**Symptom:** The controller logged "has stopped sending heartbeats", and the commit got 40001. Six
spinning processes per core reproduced it.

**Cause:** Inserting and deleting a 30 MB key costs the primary's event loop about 1.5 s of CPU
time, mostly in page faults and copies that are spread over many steps. A heartbeat needs a report
of every loop. The majority timeout and the RPC timeout also took a busy loop for a failed one.

**Fix:** Before one of these timeouts expires, the waiting node asks the other's monitor thread
whether a loop's thread is runnable in a long iteration (`BusyPeerTracker`). A paused or isolated
process does not respond, and a blocked thread is not runnable, so those fail as early as before.
The copies remain.

A second cause failed 2 of 4 runs with twelve spinning processes per core: "its log syncs take much longer than its peers'". The
measured delay included the time until the busy loop saw the finished sync. It is now limited to the ticks that the loop has run.
No primary changed in six further runs. One had a 40001, which fits the first rule for [hung disks](primary-with-hung-disk-never-refuses.md).
Four runs after the removal of that rule passed.

**Cost:** An event loop that computes without end fails over after 15 s instead of 1.5 s.

**Tests:** `test_large_key_on_a_busy_machine_causes_failover` in tests/integration/failover/test_expensive_reads.py;
`RpcSocket.WaitsForAComputingLoop` and `RpcSocket.TimesOutOnABlockedLoop`.
