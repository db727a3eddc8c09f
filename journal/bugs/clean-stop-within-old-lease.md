# A second leader could run a stopped worker unnoticed

**Found by:** a reading of the code; see [../lost-members.md](../lost-members.md).

**Symptom:** In the simulation, a standby replaced a paused leader, a cleanly stopped worker ran and
committed, and etcd and that disk were restored, all within 2 s. The first leader verified the restored log,
and the commit was lost.

**Cause:** A standby preempts a leader before that one's lease has expired, but the leader took an unbroken
lease as proof that no other had registered a process.

**Fix:** A leader registers a cleanly stopped worker only once the earlier leases have expired. The leader
record says when that is so, which spares a restarted controller the wait. A lapse during a write now also
ends the term.

**Cost:** Such a worker waits up to 2.2 s after a change of the leader.

**Tests:** `LostMember.NewLeaderRegistersNoStoppedWorkerWithinTheOldLease`. Its mutation later survived:
the deposit got 08007, and the test took every error for a rollback. It now requires the refusal after 08007 too.
