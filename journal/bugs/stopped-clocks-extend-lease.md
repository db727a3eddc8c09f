# A primary whose clocks had stopped served stale rows

**Found by:** an independent model run that tested the documented assumptions.

**Symptom:** A hypervisor paused a primary and a coordinator, and stopped their clocks. After the failover, both resumed, and a read missed an acknowledged commit.

**Cause:** Only the lease showed that a primary was current, and it had not expired.

**Fix:** A response that claims to be current waits for a [confirmation round](../confirmation-rounds.md) with a quorum.

**Cost:** One round trip to a follower for such reads. Point reads take 1.3 to 1.9 times the CPU, and the mix 1.09 times. A paused follower delays reads once, by 1 ms.

**Later fixes** cover [writes](stopped-clocks-outdate-write.md) and most of such a coordinator's [cached definitions](stopped-clocks-extend-definition-lease.md).

**Tests:** `ValidLease.*`, and `test_stopped_clocks_extend_lease`.
