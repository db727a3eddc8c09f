# A clock fault gave a snapshot without an acknowledged commit

**Found by:** an independent model run that tested the suspicions of the known bugs.

**Symptom:** A coordinator that was suspended for 2 to 300 ms, paused by a hypervisor, or whose clock slowed by 1% returned stale reads. Release 0.3 did not.

**Cause:** Under [time leases](../time-intervals.md), a snapshot is a reading of the coordinator's clock.

**Fix:** `tessera.clock_snapshots` is off by default, also for internal transactions such as a slot's snapshot. These ways to keep the speed were rejected:

| Option | Why it fails |
|---|---|
| Compare the raw clock with `CLOCK_BOOTTIME` | Reveals a suspension, but a hypervisor stops both, and a change of the rate affects both |
| Ask the time server for each snapshot | Removes the coordinator's clock. A worker whose clock has changed its rate still ends its commit wait early |
| Let the workers reject a snapshot below their clocks | The first statement of REPEATABLE READ does not know the shards of the later ones |
| Widen the rate bound to 10% | The commit wait grows to 20 ms, and a pause still defeats it |

A process whose clocks all stood still cannot know that without a message, and a snapshot that needs a message to every worker is a round.

**Cost:** That of the rounds in [time-intervals.md](../time-intervals.md): beside a loop of snapshots of several shards, the mix keeps about 60% of its rate instead of 90%. Without such a reader, nothing.

**Tests:** `ClockFaults.*` in tests/simulation/cluster/time_lease_test.cpp.
