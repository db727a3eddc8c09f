# A coordinator with stopped clocks used former definitions

**Found by:** the list of known bugs.

**Symptom:** A hypervisor paused a coordinator and its clocks while DDL could not reach it. After it resumed, it ran the former function or view, or accepted a dropped role, for the rest of its lease.

**Cause:** The commit waits for the lease to expire, and that coordinator saw no time pass. [No local check can tell](../undetectable-faults.md#stopped-clocks).

**Fix:** A commit whose announcement is incomplete first stores a new id on shard 0. Before a statement uses a cached routine, view, type, schema, role or absent name, its loop reads that id,
in a request that starts after the statement has arrived. A new id empties the cache. A loop has one such read in flight, which its statements share, and they share its 40001 too.

| Option | Outcome |
|---|---|
| A shared read of shard 0 before the statement | Chosen. |
| A lock token in the statement's own requests | Not built. It needs no round trip, but each such DDL would abort the open transactions of healthy coordinators, and a statement without requests still needs the read. |
| DDL fails beside an unreachable coordinator | Not built. A lost machine would block each `REVOKE`. |

**Cost:** One round trip to shard 0 before each statement of an ordinary role, and each one with a stored function, view or named type. The bootstrap superuser's statements on tables have none.
Point reads of an ordinary role, per second, with development builds in alternating runs on six shared cores, at a load of about 80:

| Clients | Before | After |
|---|---|---|
| 1 | 4,976, 5,308, 5,516 | 3,871, 3,766, 2,634 |
| 32 | 15,518, 15,064, 15,151 | 8,167, 10,986, 10,955 |
| 256, beside a test suite | 6,609, 5,393, 5,579 | 5,169, 2,847, 4,866 |

A pause of shard 0's primary now delays all of those statements. During one of 150 ms, the longest read of another shard took 154 to 178 ms instead of 6 to 10 ms.
Each busy loop of each coordinator keeps one request on that primary, which has not been measured on a large cluster. [Release builds](../cost-of-fixes.md#after-07) ran the mix as an ordinary role and as procedures.

**Still open, not attempted:** The bootstrap superuser's [cached sequences](stopped-clocks-keep-sequence-range.md) are not confirmed, because each insert with a `serial` column would pay the round trip. Neither is a lease while the coordinator's map shows shard 0 without a majority.
In both cases stopped clocks extend the lease, by at most 0.9 s after the coordinator resumes. The case `sequence` of the test below is an expected failure, and the second has no test.

**Tests:** the cases `function`, `view` and `role` of `test_stopped_clocks_extend_lease`, and `DefinitionLease.IsolatedCoordinatorRefusesAllCallsTogether`.

**A gap in the fix:** An independent model run found that the transactions of one message or procedure shared a confirmation. So one read a new row, and the next ran the former function.
Each transaction now needs its own, which costs a pipeline of transactions one round trip for each. `test_transactions_of_one_message_confirm_lease` depends on timing to show it.
