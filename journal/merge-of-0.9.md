# The merge of 0.9

## Problem

Two lines of work started from release 0.4. One fixed bugs, and became 0.8 (b67cecb7). The other, 04f9b676, added features and speed, and a564a10a took it out unreleased.
Release 0.9 needs the fixes of the first, and the features and the speed of the second.

## Method

| Option | Outcome |
|---|---|
| Bring back one feature at a time | The features are one commit, and share the descriptor, the binder and the catalog. Each would have conflicted in those files again. Not tried. |
| **Revert a564a10a once** | Chosen. Of 1,249 changed files, 247 had conflicts, in 449 hunks. |

Where 0.8 had moved or rewritten code, its version stayed, and the feature's change was applied to it. Where both had taken the same field or format number, 0.8 kept it, because its data exists.
The tests and mutations of both stayed. Reading found about 25 more places where a merge without conflicts was wrong, because a fix did not know a feature, or the reverse.

| Left out of 04f9b676 | Reason |
|---|---|
| The interruption of running programs in a move | The undone statement loses its row locks, and a waiter overtakes it. That gave 40001 or 40P01 in 4 of 6 moves, and 0.8 in none. The abort after 30 s stays. |
| Its fixes of bugs that 0.8 fixes too, such as LSNs, a cursor's role and the speculation policy | One mechanism suffices. For collations, deadlock probes and etcd timeouts, its versions replaced those of 0.8 instead. |
| `tessera.clock_snapshots = on` as the default | [A clock fault gives a stale snapshot](bugs/clock-fault-gives-stale-snapshot.md). |

## Measurements

"Merged" is a release build of 515ef72a, before the fix below. It had the execution profile of 04f9b676, so its changed functions were compiled without one. That share of the differences was not measured.

The main job ran on an idle machine. The figures are thousands of transactions per second.

| Form | Login | 04f9b676 | Merged |
|---|---|---|---|
| Uniform | Superuser | 183, 167, 170 | 159, 163, 170 |
| Skewed | Superuser | 103, 90, 90 | 84, 75, 84 |
| Procedures | Superuser | 164, 159, 168 | 140, 128, 149 |
| Speculative | Superuser | 163, 167, 182 | 151, 166, 164 |
| Uniform | Ordinary role | 177, 171, 164 | 116, 131, 104 |
| Skewed | Ordinary role | 100, 94, 92 | 53, 53, 60 |

All other runs shared four cores of a machine at a load of 45 to 200, with the builds alternating, so CPU time says more than rates. The machine has no instruction counters.
Clusters had one coordinator, four workers with one loop each, and 2,048 shards. The reports had one replica and 500,000 orders, and the others three replicas. CPU is the workers' time per operation, in µs, unless stated.

| Load | 04f9b676 | Merged | 0.8 |
|---|---|---|---|
| Skewed mix, 64 clients: CPU | 111, 94, 107, 106 | 128, 120, 122, 122 | |
| Procedures, 128 clients: CPU | 76, 64, 110, 71 | 101, 86, 90, 90 | |
| `bench tpcc`, 16 clients: per second | 632, 957, 814, 744 | 374, 698, 709, 546 | 658, 688, 607, 602 |
| The same: CPU | 1,337, 1,137, 1,320, 1,391 | 1,933, 1,472, 1,632, 1,851 | 1,582, 1,616, 1,702, 1,667 |
| Anti-join of payments and ledger, ms | 403, 463, 452 | 419, 503, 506 | |
| Full reconciliation, ms | 1,049, 1,024, 946 | 1,076, 951, 1,060 | |
| Payout batch, ms | 245, 221, 219 | 249, 350, 290 | |
| Lookup by a local index in 100,000 rows, 8 clients: per second | 6,435, 8,745, 7,869 | 552, 804, 783 | |
| The same by a global index | 7,315, 14,102, 11,763 | 522, 696, 1,040 | |
| Expiry of 40,000 rows: per second | 37,096, 34,264, 33,463 | 20,779, 23,560, 21,474 | |
| Both cases of `test_keys_of_pending_checks_are_spilled`, one concurrent run, s | 51, 38 | 51, 38 | 25, 23 |

- 48 queries of reports and batches gave equal results, and the geometric mean of their times was 1.01 times that of 04f9b676. The 47 plans that were compared are the same.
- In profiles of the skewed form and the procedures, the added time is spread over the kernel, the [confirmation rounds](confirmation-rounds.md), the checks of lock tokens and functions that were no longer inlined.
  No function gained more than 1.5 µs. They showed no disabled fast path, and the mix takes no snapshot rounds.
- The spilling test is as slow in 04f9b676. The deferred checks of 200,000 rows took 18.9 s against 6.3 s in 0.8, and a third of the workers' time was on the read pool, which 0.8 hardly uses there.
  The likely cause is that they read spilled insertions from the store. That is not fixed.

## Snapshots of all shards

The lookups lost nine tenths of their rate. 04f9b676 took their snapshots from a clock. With rounds, 0.8's confirmation visits each primary twice, which bypassed the one lease check per loop of 04f9b676.

Primaries with the same voters are confirmed by the same answers. So a `PrimaryTable` keeps one primary for each distinct quorum, and selects them again when a follower attaches or a membership changes.
Waiting for all links of the loop would need no such list, but one slow peer would then delay every snapshot.

These are development builds, which use more CPU than those above. The first is of dcdd14df.

| Load | Before | After |
|---|---|---|
| Lookup by a local index: per second | 890, 888, 880 | 2,900, 3,585, 3,289 |
| The same: CPU | 1,591, 1,526, 1,681 | 327, 182, 221 |
| Lookup by a global index: per second | 757, 944, 776 | 2,830, 3,039, 2,969 |
| The same: CPU | 1,707, 1,475, 1,816 | 275, 252, 250 |
| Expiry: rows per second | 20,516, 15,724, 18,872 | 16,974, 20,589, 20,955 |
| The same: CPU | 22, 23, 23 | 16, 16, 18 |

With `tessera.clock_snapshots = on`, the fixed development build made 6,246, 7,780 and 7,345 local lookups per second. With it off, the release build of 04f9b676 made 5,072, 8,446 and 9,840.

Release builds then ran in turn on 16 cores of a machine at a load of about 45, with default settings, 500,000 rows and 8 clients. The figures are lookups per second in runs of 4 s.

| Index | 04f9b676 | 0.9, with the fix | 0.8 |
|---|---|---|---|
| Local | 11,219, 8,667, 11,116 | 7,691, 4,125, 9,725 | 1,364, 1,573, 2,626 |
| Global | 18,157, 16,663, 17,880 | 5,277, 3,844, 6,805 | 2,479, 2,159, 2,709 |

The remaining cost is probably the snapshot's round, which asks every loop also for a lookup that reads two shards.
