# A committed COPY filled the disks afterwards

**Found by:** an independent model run that tested the operator's tools.

**Symptom:** On disks of 410 MiB, a `COPY` committed with about 180 MiB free. Within 25 s, one or two workers had no
byte left, and `DROP TABLE` freed nothing on them.

**Cause:** The merge writes spilled rows a second time, after the commit, and the reserve did not include that. A
compaction then got ENOSPC, and waited while it held its partial output.

**Fix:** The reserve includes the stored size of the spills, so the transaction gets 53100 before it commits. Pausing
the merge was rejected, because only its end frees the spill. A worker does not count the spills from before its
restart.

**Cost:** A large transaction is refused earlier, and on a nearly full disk other writes can get 53100 until its merge
has ended.

**Tests:** `DiskReserve.IncludesTheSecondCopyOfSpilledRows`.
