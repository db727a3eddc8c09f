# A new coordinator ignored the table locks of a replaced one

**Found by:** an independent model run that tested transactions.

**Symptom:** A partition separated a coordinator and two workers from the cluster. Its successor locked and updated a table.
In 2 of 26 runs, an open transaction of the old process then read the new value and committed. Release 0.2 has this bug too.

**Cause:** A coordinator detected a departure only by comparing two maps, so a process that started later never waited.

**Fix:** The map has the version of the last departure. The controller resets it once no shard has a majority of workers
that have reported it for less than 3 s, so a later start does not wait.

**Cost:** `LOCK TABLE` waits up to 3 s, and DDL 1 s, on a coordinator that has just started at a new address. A restart at the
same address is no departure, unless it is [on another machine](departed-coordinator-keeps-its-lease.md).

**Tests:** `MembershipLease.LockerThatStartsAfterARemovalWaitsForTheWorkers` and
`MembershipLease.RestartedLockerDoesNotWaitWithoutARecentRemoval`.
