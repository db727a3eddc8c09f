# Final check of the promises

A check by someone who did not write the code, aimed at the changes after 49552316. It used development builds on four cores of a machine with a load
average of 70 to 180, so its times are upper bounds and its rates are low. The runs used 8c4b3d91, or that commit with the two fixes below.

## Promises and their recorded checks

The recorders of the runs H, Z, L, F, I and D are not in the repository. They put each node in its own network namespace.

| Promise | Source | Runs |
|---|---|---|
| P1: commits are durable and atomic, and any error but 08007 means an abort | Requirements, [guarantees](../docs/reference/guarantees.md) | H, Z, L, F, S, C |
| P2: no query sees part of a transaction | The same | H, Z, L, F, S |
| P3: a final verdict within 30 s | The same | H, Z, L, S. The slowest one measured in H, Z and L took 3 s |
| P4: moves lose and duplicate nothing, and pause writes for less than 2 s | The same | Rows: H, Z, L, F, S, M. Pauses: M |
| P5: a shard without a majority refuses | The same | Only through P1: no run asserted the 40001 |
| P6: a statement sees all earlier commits | Guarantees | H, Z, L, S |
| P7: a lost disk loses nothing | Guarantees | H |
| A restored or emptied etcd loses no commit and repeats no transaction id | Guarantees | Z |
| A dead coordinator's prepared transactions are settled | Requirements | C |
| Each deadlock gets one victim | Requirements, [transactions](../docs/internals/transactions.md) | D; progress in H, Z, L, S |
| Notifications arrive once, after their commit and in one order, or the listener gets 08006; a move keeps the listeners | [Sessions](../docs/reference/sessions.md#notifications) | F |
| A speculating `CALL` applies once, and cancel requests and timeouts end it | [Hot rows](../docs/guide/hot-rows.md) | F, I |
| `MERGE` and its triggers commit together, also on partitions | [Triggers](../docs/reference/triggers.md), [partitions](../docs/reference/partitions.md) | F |
| Pipelined replies are complete and in order | The protocol | F, with io_uring in use on both coordinators |
| Isolation levels, locks, indexes, constraints, escrow and transactional DDL | The reference | H, Z, L, S, as far as their seeds chose them |
| Backups, archives, standbys, change feeds, subscriptions, upgrades, privileges and memory limits | The manual | None; they have their own tests |

## Runs

| | Faults and load | Counts | Violations |
|---|---|---|---|
| H | Random faults of all kinds | 2 runs, 16 faults, 5,817 commits, 28,431 reads | 0 |
| Z | Three zones and three etcd members. Zones are killed, paused, isolated or lose their outgoing packets; etcd stalls during a failover, or is saved, restored or emptied, mostly with the loss of a zone | 9 runs, 73 faults, 33 detections of a lost zone, 425 logged etcd failures, 754 attempted moves, 27,650 commits, 215,934 reads, 7,691 verdicts | 1 false report |
| L | Workers are paused or isolated, and links are cut in one or both directions | 8 runs, 110 faults, 31,672 commits, 187,835 reads. In the two runs that counted them, 88% of the snapshots came from the clock | 0 |
| F | Kills, restarts, pauses and cut links, and moves of mostly shard 0 | 5 runs, 56 faults, 246 moves, 18,665 `CALL`s with 274 reruns, 4,558 `MERGE`s, 38,886 notifications received, 37,580 replies of up to 300 kB, 876 audits | 0. With only SIGTERM and moves, no listener was disconnected |
| I | A `CALL` waits for a lock that is never released | 3 runs, 212 cancel requests, 27 statement timeouts, 22 lock timeouts | 0 |
| D | Cycles of 2 and 3 waits with 60 blockers each, beside 0, 5 or 100 other such waits | 12 cases | 2 unresolved; 0 after the fix |
| S | `faults.runner --partitions --moves --schema 10 --seed 44` | 4 faults, 15,012 commits | 0 |
| C | `failures/fault_targets`: a coordinator with 3,000 prepared transactions, 256 shards | All rows are written again 0.33 s after SIGKILL, and 3.3 s after SIGSTOP | 0 |
| M | `moves/shard_move`: a small hot shard, offered 8,000 writes/s | 3 moves at 5,700 to 6,500 writes/s, longest pause 92 ms, 196,470 exact rows | 0 |

The false report is a `BEGIN` that outlasted its `statement_timeout` while its coordinator was stopped with its zone. The reply came 7 ms after the
healing began. The checker exempts a paused coordinator by the name of the fault, and did not know the new name.

In I, a `statement_timeout` ended its `CALL` up to 3.1 s late, and a `lock_timeout` up to 4.6 s. The manual says that a rerun starts both again.

## Findings

- [A deadlock stayed unresolved](bugs/paced-probes-displace-each-other.md) beside many other waits with many blockers. Fixed.
- [A rerun discarded a cancel request](bugs/rerun-discards-cancel.md). Fixed. Only the simulation hit that interval.
- The coordinator scenarios of `failures/fault_targets` could not start, at 49552316 either: their relays used an address that the certificates lack. Fixed.

## Changed tests

Each test that lost or changed a line between 49552316 and 5bec6328 was compared with its old version. No assertion is weaker.

| Test | Assessment |
|---|---|
| `test_page_retention.py` | The same assertions, but `exclusive`. CI now checks the policy, and no longer the calls of the allocator. |
| `test_escrow.py`, `test_workload.py` | Counts replace durations. The first now requires every transaction, and the second still makes 20 audits. On an idle machine, they can run fewer transactions than before. |
| `test_reruns.py`, `test_speculative_increments.py`, `test_connection_limits.py`, `test_retention_deletes_old_files` | States replace sleeps, with the same expectations. |
| `test_select_list_precedes_skip_locked` | An expected failure became six required refusals. |
| Refusals of column privileges, temporary slots, collations, `PARTITION BY` and an enum cast in a default | These are implemented now. |
| `CommitSteps`, `mvcc_model_test.cpp`, `test_archive_history.py`, `test_backup_round_trip.py` | Split or extended, with all earlier checks. |

## Not covered

- The optimized build, separate machines, power loss, and more than six workers.
- A move at the full 8,000 writes/s or of a large shard, and the throughput under many deadlocks.
- Batched replies beside TLS clients, notification queues above 4 MiB, and clock rates that change.
- The tests marked `exclusive`.
