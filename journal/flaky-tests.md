# Tests that failed now and then

Each of these failed in some run of `.ci/run` without a bug in the change that it checked.

| Test | Cause | Change |
|---|---|---|
| `EtcdStoreTest.*` | The fixture closed two ephemeral ports before etcd bound them. Each request also had to finish in 1.5 s, and a defragmentation with real syncs in 10 s | The ports stay bound with `SO_REUSEADDR`, so the kernel gives them to nobody else. Only the test of timeouts has the short one. The assertions are the same |
| `test_freed_pages_stay_resident_only_while_busy` | Retention needs 15% of a core for 3 s, which an overloaded machine does not give | A preloaded library simulates the CPU clock, and the test waits until retention is on. The thresholds are the same |
| `test_increment_is_a_mutex` | [A needless deadlock](bugs/revalidation-deadlocks-with-waiter.md) | Fixed in the product |
| The same, at a load of 130 | No two transactions shared the lock | [See below](#readers-before-the-first-speculation) |
| `test_missing_files_are_detected` | Its kill interrupted a compaction, and the next start replaced those table files before it read the log | The cases that lose log segments compare the rows instead of the files |
| `test_reruns.py` | It needed 16 commits of other clients within a sleep of 50 ms | The test's sessions make those commits |
| `test_escrow.py`, `test_workload.py` | pgbench's logins could take its whole `--time` | Fixed numbers of transactions |
| `start_speculative_transactions`, `test_statement_overtakes_queued_handshakes` | Sleeps ordered the waiters, and a response raced 400 handshakes | Lock waits, and the order of epoll events |
| `test_compaction_without_space_is_canceled`, and probably `test_large_delete_fails_on_full_disks` | `fill_disk` required 0 free blocks after its write had failed, and a worker freed 152 in between. The second test's output was lost, but it has the same set-up | It requires ENOSPC from the write |
| `triggers-distributed-0` | Unknown. [A 40001 from a failover](triggers.md) fits its symptom. It passed 100 more runs, 40 of them beside 5 busy loops per core | None. A recurrence keeps its output and the nodes' logs |
| `test_production_day` | A segment of the load started during the rolling restart. Its one retry met the same coordinator while that started | A launch during the rolling restart of the coordinators is repeated. At other times there is still one retry, and the checks are the same |
| `test_survivor_readmits_abandoned_majority` | Unknown: a paused worker was gone, without a log line | See below |

The other fixtures take their ports from `harness/ports.py`, which locks them, or keep the listening socket. `tessera cluster start` uses
only ports outside the ephemeral range.

## The paused worker that was gone

Only SIGKILL ends a stopped process, and the kernel's log had no entry of the OOM killer. With `pid_max` at 32,768, pids wrap about once
a minute under load, so a signal to a recycled pid fits. `test_start_nodes.py` could send one, and now checks the pid file's lock first.
That is an inference. The harness now keeps the exit status of each node, so a recurrence shows whether it was a signal or a crash.

## The log delay that missed a started job

`ParallelCommit.SuccessorIsAcknowledgedOnlyBelowADurableCeiling` failed on 04c1c681. It is deterministic for one commit, and on 5eb06b1d it fails for 5 of 100 other seeds.
`SimulatedLoop::start_job` tested the log delay only when a job started. A follower's job that had started before the test set the delay also wrote the new ceiling, so the
acknowledgement was correct. The simulator now tests the delay again just before `work()`. The scenario is unchanged, and passes for 100 of 100 seeds. With the mutation
`conditional_vote_exceeds_the_ceiling`, it fails for all of them. The timing of other simulations changes only where a delay is set during a job.

## Readers before the first speculation

The reader of `test_increment_is_a_mutex` reads after a locked write, which by design stops the speculation of its coordinator thread for 20,000 transactions. If that
happens on every thread within its first 16 commits, no lock is ever shared. 3271a361 delayed the readers of all three workloads, which an independent model run judged weaker.

The other two workloads have their first form again: their readers delay speculation by only 16 commits. The mutex test runs in both forms, and requires a shared
lock in the one with late readers. `test_speculation_starts_despite_mutex_readers` checks with lock waits what the first form showed only by chance.

## The tests outside CI

On 0714b008, an optimized build ran the 118 `exclusive` tests at a load of 50 to 150 on 32 cores. 102 passed, and 13 failed as expected.

| Failure | Cause |
|---|---|
| `test_medium_copy_lines_exceed_budget[500000]` | [A bug](bugs/medium-copy-lines-exceed-budget.md), now fixed |
| `test_compaction_without_space_is_canceled` | The set-up, as above |
| `test_ten_thousand_logins_beside_transactions` | The logins exceeded their 60 s, which is a known issue. They progress together, so none of the 10,000 succeeded |

Those that guard against lost data or a wrong result now have a form in CI. The exclusive forms remain.

| Guards | In CI |
|---|---|
| Four restores of large rows | The same tests with one replica, which cannot fail over |
| The primary key of an enlarged row, and the refusal after a restart of etcd | The same tests |
| Record types that are in use | The same test without its memory threshold |
| A `SHARE` lock beside a failover | `TableLock.ShareWaitsForAWriteWhoseStatementLockIsLost` |
| Lock probes beside speculating commits in doubt | `SpeculationInDoubt.*` |
| `NOWAIT` and `ANALYZE` after a large commit | `LargeCommit.IsAwaitedBy*` |
| `admin wait` beside an unreachable follower | `ReplicaStatus.*` |
| The state of a sequence that is kept | `Scenario.OnlyRetiredSequenceStatesAreDeleted` |

A directed scenario is deterministic for one commit, but another commit is like another seed. So each of these ran with 40 other seeds.
The first form of `LockProbe.AbortsTheBatchOfABlockedIndexBuild` failed for 7 of them, because it looked for a lock wait only once.

On 18958ea7, a release build ran all 182, six at a time. 157 passed, 19 failed as expected, 3 with `intermittent_bug` passed, and one lacked a binary of 0.1.

| Failure | Cause |
|---|---|
| `test_stalled_logins_delay_new_connections` | The test gave `select` a descriptor above 1,023. It uses `epoll` now |
| `test_isolated_majority_inverts_commits[False]` | Not traced. The isolated coordinator needed shard 0, as in B47. It was cut off within a second of its start, while it still had a lock announcement to delete. 16 more runs passed, and so did 16 with 0.7 |

`test_hot_worker_is_cooled` failed once in a parallel run on 0.7. The balancer needs seven overloaded samples in a row, so one stalled sample can exceed the test's 120 s. That is an inference:
five later runs passed, four of them on a loaded machine, where the worker's utilization stayed above 0.5.

## Mutations that their tests no longer detected

CI runs four mutations, so a change of timing or a second protection can hide the others unnoticed. A development build ran the 274 that edit no header:
258 were detected, 15 were not, and one did not compile. Fifteen of those 16 are detected again:

- Five have a new scenario or case, and two name another existing test.
- Four of clean stops and restarts also remove the record of a missing log. Their scenarios pass with either protection.
- Two scenarios no longer reached their situation. `CommitAtExpiry` took a sample of the retention clock for the expiry, and restart proofs had removed the forced takeover from `CoordinatorThatMissesAnAbandonmentReplacesItsBlock`.
- `sequence_lock_has_no_token` compiles again.
- The test of `multi_shard_read_ignores_versions` sends a stale request itself, because a coordinator learns of DDL before it would.

| Still not detected | What was tried |
|---|---|
| `update_skips_an_undecided_insert` | Also a row that was inserted and then updated. An insertion is not released early, so the branch probably needs a restored vote |

After the [confirmation rounds](confirmation-rounds.md), a development build of b9ee0d11 ran 48 mutations that edit no header: those of leases, ceilings and commit waits,
the three of lock tokens, and `commit_ignores_lost_session_lock` among them. All were detected, `sequence_lock_has_no_token` included. The tests that detected them pass without a mutation.

## The review of the tests that changed after 0.6

An independent model run read each change of an existing test. Four were weaker than before, or than they could be:

| Test | Change |
|---|---|
| `test_ordered_cursor_keeps_setting_of_first_fetch` | It passed only because an added `ANALYZE` made PostgreSQL sort its 12 rows. With 10,000 analyzed rows, PostgreSQL still differs. It is an expected failure again, and the passing form has its own name |
| `LockScenario.RunningStatementCannotCommitAfterItsSessionLockIsLost` | It no longer had a successor. That form is now `...HasASuccessor`, and expects 57P01 |
| `test_abandonment_makes_table_unusable` | It checks again that the converted rows have distinct ids |
| `test_old_snapshot_cannot_read_a_newer_index` | It also deletes a row before the build, and requires that a new snapshot uses the index |

Two changes of timing or workload were needed:

- `AbandonmentRepair.FindsARecordOnAnyShard` waits 1 s before it loses the workers. Without that, 6 of 40 other seeds fail, and with it none. Each failure lacks only the row of the last commit,
  which also changed shard 0. An abandonment of two workers [can roll that back](../docs/operations/failures.md#workers-that-do-not-return).
- `test_dropped_table_keeps_former_rows` has 50 MB instead of 20 MB. The smaller table also fails the test without a dead worker. The larger one fails with 0.6.

PostgreSQL 15 gives the expected output of all 39 new or changed SQL cases. The new and changed integration tests that CI runs passed five times, with 8 processes on 4 shared cores.
The new and changed cluster simulations, except `LostRewrite`, passed with 12 other seeds.

## The review of the tests that changed after 0.7

An independent model run read each change of an existing test. These were weaker than before:

| Test | Change |
|---|---|
| Six tests of `ChangeStream` | A step of a hybrid clock had replaced that of the wall clock. They run in both forms, five as `ClockStep.*` |
| `test_running_statement_blocks_revoke` | Its `REVOKE` no longer conflicts with the open transaction, so an `ALTER ROLE` follows |
| `test_repeatable_read_inserts_into_newer_table` | It has the first form again, whose table is created after the snapshot |
| `LostRewrite` | Six cases can now [save rows](bugs/lost-key-update-hides-rows.md), where none could. Each saved row must be an inserted one that has changed since, and no other such table may exist |
| `test_production_day` | It repeats a launch without a limit only while the coordinators restart |

PostgreSQL 15 gives the expected output of all 21 new or changed SQL cases. The new and changed integration tests that CI runs passed five times, with 6 processes on 6 shared cores.

`TESSERA_FIRST_SEED` does not reach a directed scenario, whose seed is 1. So a temporary offset in `ScenarioCluster` ran the new and changed ones with 23 or more other seeds,
and all of `simulation_test` except the tests of scale with 6. Three failed:

| Test | Failed seeds | Cause and change |
|---|---|---|
| `ChangeStream.CorrectedClockDelaysNoCommitWithoutControllers` | 55 of 84 | [A bug](bugs/slewed-clock-lags-announcement.md). After its fix, the unchanged test passed with 41 of 41 |
| `Scenario.IdBlocksIncreaseThroughRestores...` | 2 of 30, and 5 of 101 on ba4bb2b7 | It allowed one skipped block for each request. By its code, a coordinator also skips those of unavailable shards, without a message. Each request may now skip one block of each other id shard, which is looser, but far below the margin of 1,024. It passed with 301 of 301 |
| `Failover.DemotesASlowWorkerUntilItRecovers` | 4 of 41, and 5 of 41 on ba4bb2b7 | With a delay of 60 ms, the last slow transaction ends after 2.7 s, or in those seeds after 2.96 to 2.98 s. The test allows 2.9 s, and REP-4 promises 3 s. It is unchanged, so another commit can fail it |

A second reader checked the new bound of `Scenario.IdBlocksIncreaseThroughRestores...` against the code: `find_grantable_block` skips the blocks of unavailable shards without a request, so the former bound was wrong.

A second reader checked the two simulations that [the grace period of clock steps](bugs/clock-step-invalidates-current-slot.md) changed: both still fail without their protections, `ChangeStream.ReadDuringTheInvalidation...` with 56 of 60 seeds as before.
`ChangeStream.PausedCoordinatorInvalidates...` had become vacuous, so it now uses a limit of 2 s instead of steps, and fails with 96 of 100 seeds without its fix and with none of 100 with it.

Another model run read that replacement, which has the same pause and assertion with a real lag instead of clock steps.

## The suite under overload

The whole suite ran twice with 12 pytest processes at load averages of 70 to 290 on 32 cores, and the tests of recovery, failovers,
commits and moves twice more. The tests that CI runs were also searched for sleeps, clocks, memory sizes and short timeouts.

| Finding | Cause | Change |
|---|---|---|
| Three tests exceeded 240 s, and a fault workload made no progress in 30 s | Overload. Each passed in the other run, in at most 63 s | None |
| Waiters ordered by sleeps of 50 ms, a response that raced 400 handshakes, and a pg-boss handler that could complete its job's retry | Found by reading | Lock waits, the order of epoll events, and one job per handler |

A wrong guess: that false suspicions cause many 40001 errors under load. Among 241 clusters of the tests of SQL, clients and hot rows,
only those with injected faults had a suspicion.

## Simulations that depended on their seed

A temporary offset in `ScenarioCluster` ran the directed scenarios with 9 other seeds, and the fault workloads ran with 60 further seeds each.

| Test | Failed seeds | Cause | Change |
|---|---|---|---|
| `Failover.DemotesASlowWorkerUntilItRecovers` | 3 of 30 | With round trips of 60 ms, the probes needed 2.55 s to exceed their limit, because a pause of 50 ms followed each. A heartbeat within the controller's 20 ms added 0.3 s | In the product: that pause is 25 ms. The last slow transaction ends after 2.2 to 2.5 s, instead of 2.7 to 3.0 s |
| `ReleaseAfterReceipts.FirstWaiterAsks...` | 15 of 60 | It cuts the followers off, so the waiter's response needed a heartbeat to have confirmed the primary before that | A read confirms it. 31 of 31 seeds pass |
| `ConcurrentDistributionFaults.*` | 2 of 60 | `find_leaks` saw a transaction of the background removal of rewritten rows, which was 2 or 55 ms old | A leak is a transaction in two samples. The second one has the time of the former single one |
| The mutation `restored_state_hides_no_pending_version` | Not detected | Its scenario restored a saved state only after a chance checkpoint | A new scenario copies the shard |
| The required paths of `RandomFaults`, and the deadlock of `tests/faults` | One run of the latter | The load causes them by chance | Further seeds run, or the load continues after the faults, until they have occurred. The assertions are the same |

## The review of the tests that changed after 0.8

An independent model run read each change of an existing fault test or simulation, against both 0.8 and 04f9b676. These were weaker than before:

| Test | Change |
|---|---|
| `find_leaks` | It missed a transaction that started between its two samples and never ended. A third sample follows if the second has a transaction |
| `Cutover.MigratesAnIdleTransactionWithoutPausingOthers` | Its transaction lasted 10 s instead of 41 s, and so ended before a move's abort after 30 s. It lasts 41 s again |
| `Migration.WaitsForALockWaiterWhoseWritesCannotBeUndone` | It had been removed, but still holds. It is restored unchanged |
| `Migration.RepeatsRowLockWaitsWithoutRepeatingTheirWrites` | It had been removed, because a cutover waits for row lock waits. `Migration.AppliesTheWritesOfRowLockWaitersOnce` has its statements and balances, and requires the failback after the waits |

The others are as strict as the promises allow:

| Test | Why the former one was wrong, and what remains checked |
|---|---|
| The deadlock of `tests/faults`, the paths of `RandomFaults` | Chance decided them. The assertions, faults and first seeds are the same, the extension is bounded, and it is checked too |
| `ReleaseAfterReceipts.FirstWaiter...` and `.SuccessorWaits...` | They cut off the followers before a confirmation round that a response needs. The assertions are the same, and both fail with their mutations |
| `ChangeStream.ReadDuringTheInvalidation...` | A batch that names an unavailable shard omits no change. It fails with its mutation |
| The blocking transaction of `MoveScenario`, and the abort after 30 s | A small transaction migrates, so it blocks no move. They use a large one, with the assertions of 0.8. The wait of 40 s in 04f9b676 contradicts MOVE-5 |
| `HiddenSpeculation.RerunAfterALockWaitSharesTheLockForALimitedTime`, removed | It tested a policy of 9 runs. `OneExpiredWindow...` and `SlowTransactionEnds...` check the shared lock and the end of the reruns for the policy of 3 |
| `test_rolling_upgrades.py` | No statement needs cluster version 2, so it tests no refusal. `Upgrade.NewFormatsWait...` calls `require_cluster_version` directly. The first statement with such a gate needs a test on real processes again |
| `start_waiter` of `test_lock_wait_results.py` | It waits for a new transaction id instead of a higher count, which an unrelated wait's end could prevent |
| `Failover.RetriesTheCallsOfAStatementTogether`, `Spills.WriterFollowsACommitBeforeItsMerge` | The first resets the connections at the statement's request instead of a background one, and the second has more statements |

## The history check of 0.9

A release build of 515ef72a ran on 4 cores of an overloaded machine. No history had a violation.

| `faults.runner --duration 120` | Faults | Committed | Aborted | Unknown |
|---|---|---|---|---|
| `--seed 1101 --partitions --moves` | 9 | 32,311 | 9,264 | 16 |
| `--seed 1102 --extended 200 --memory-mib 256 --evict` | 22 | 65,627 | 15,815 | 24 |
| `--seed 1103 --partitions --schema 10` | 17 | 33,096 | 13,469 | 18 |
| `--seed 1104 --partitions --overlap 2 --side 32 --memory-mib 256` | 12 | 15,055 | 31,722 | 14 |

Five further runs combined spills, savepoints, escrow increments, triggers, partitions and large insertions after DDL with 469 moves, 14 kills and 12 restarts, beside a subscriber and an archive.
After 1,450 commits all sums were exact, and each subscriber and restored archive equaled its source. The runs without kills had three 40001 errors. The one that was traced
hit a statement on several shards at a cutover, which [MOVE-5 allows](../docs/internals/moves.md#errors-that-a-move-can-cause).

## The review of the tests that changed with claims and the timestamp quorum

An independent model run read each change and removal of a simulation, fault test or mutation since 41feb25b, except those of the abandonment's repair. These were weaker than before:

| Test | Change |
|---|---|
| The fault workloads | They retried a `ROLLBACK` that got 40001. That was a bug in `StabilityGate`, so they require its success again |
| `IsolatedMajority.*` | They accepted a refusal on both sides of the partition, and one worker's wall clock moved no timestamp. Exactly one side must commit, and the logical clock steps too |
| `LostMember.SnapshotFromBeforeAnAbandonment...` | It now gets 40001, because it loses the quorum's majority. `LostMemberOfFive` keeps that majority, and requires the former result |
| `Failover.CatalogOutageRevivesNoRevokedPrivilege` | It accepts 40001 and 42501, and so would have passed in a cluster that serves nothing. The owner's read must succeed beside it |
| `Replication.PacesACatchUp...` | Its timeout of 5 s applies only if the seed gives the primary one loop, and thus one paced link. Otherwise it is 4 s again |
| `test_corrected_clock_blocks_commits` | It has 60 updates per clock offset again instead of 5, and requires a commit instead of any answer |
| `test_rerun_for_a_lock_probe_speculates_again` | Reruns of the background clients satisfied its count. It probes a row that only the tested transaction locks |

The others are as strict as the promises allow:

| Test | Why the former one was wrong, and what remains checked |
|---|---|
| The tests and mutations of time leases, snapshot rounds, announcements, confirmations and definition leases | Their mechanisms are deleted. `SnapshotOrder`, `CommitBound`, `FormerPrimary`, `CatalogTimestamp` and `RealTimeOrderFaults` check the same orders |
| `raise_worker_clock` instead of `shift_wall_clock`, and `ChangeStream.WriteIgnores...` | Workers' clocks are logical. The offsets and assertions are the same, and the latter still requires equal timestamps |
| `StatusRelay.*` | The coordinator is cut off from the quorum during its commit, which allows 08007. Both deposits must still be applied |
| `test_replaced_worker_and_uninformed_replica_lose_commits[pause]`, removed | It required service from a replaced generation. The same scenario still allows only the right count or 40001, and `[partition]` requires service |
| `test_commits_keep_their_order_*` | They require a commit on one side, 40001 on the other, and the feed's order |
| `TableLock.PreparedRevocation...` | It crashes as many workers as before, but at most two members, because its reader needs the quorum. `LockScenario` and `LockProbe` are unchanged |
| `HiddenSpeculation.*`, `Speculation.*`, `Escrow.*` | They tested windows, hot rows and the rerun budget. A timeout now causes no rerun, only lock probes do, and an `EXCEPTION` block without an error keeps its claim |
| `ClaimFaults` on escrow columns, `ClaimsInDoubt` | They count exclusive increments, so they use assignments where a statement's form allows no claim |
| `OutdatedDirectory.Abandonment...` | It also requires the refusal without `--accept-table-loss` |

Two gaps remain. `accounts` of `ScenarioCluster` has a constraint that keeps its deposits exclusive, as they were before, so only `Claims*`, `Speculation*`, `Escrow*` and the
fault workloads meet faults with claims. The mutation `forced_takeover_ignores_lost_ceiling` is removed while its code remains: the quorum's bound now protects the same snapshots.

These Python tests could have failed by chance, which reading found:

| Test | Cause | Change |
|---|---|---|
| `test_skip_locked_finds_restored_lock` | If its paused worker was declared dead, the quorum shrank to three members, two of which the test then killed | The controllers are paused until both workers are dead |
| `test_nowait_join_waits_for_row_in_doubt` | A `statement_timeout` of 1 s | 20 s. The commit stays in doubt, so a wait still fails the test |
| The users of `check_refusal` | Its first `abandon` could precede the detection of the kill | Each `abandon` is repeated while the worker counts as running |
