# Testing the promises in a simulation

The first version of the cluster simulation passed every seed, but nothing showed that it could
fail. Its faults came at random times, so they seldom fell between two steps of a commit. This entry
records how it was sharpened, what it then found, and which test fails without each protection.

## Tests

| Test in `tests/simulation/cluster` | What it does |
|---|---|
| `RandomFaults` | List appends, reads, lookups, DDL, deletes and re-inserts under overlapping faults, with 1, 2, 3 or 5 replicas. CI runs seeds 1 to 100. |
| `CommitSteps` | One commit, interrupted after the n-th message or sync of one process, for every n. 4 kinds of commit, 5 victims, 5 faults: about 1,000 runs. |
| `Scenario` | Schedules that random faults reach rarely or never. |

A random run checks atomicity, durability, snapshots, real-time order, verdicts, and cycles of
write-write and write-read dependencies, with at most one read-write edge. Writes must resume, and
every verdict must be final, within 30 s of the last fault. Then no lock, prepared transaction or
snapshot may be left, and no process may have terminated without an injected disk failure.

Production code has no hooks. The simulated network shows each RPC frame to the test, which counts
paths and steps from the frames, reads retained snapshots from heartbeats, and injects three of four
faults within about one round trip of a commit message. Failpoints would name only the steps that
their author thought of.

## Delayed and duplicated messages

The transport writes a frame once, to one connection, and a connection delivers in order and skips
nothing. So a frame cannot arrive twice. A sender repeats a locking request only if the connection
failed before its handshake or the receiver refused the whole request.

What remains is a frame that arrives on a connection that its sender has given up, after later
messages. The simulation stalls frames for up to 2.5 s in this way. A late commit meets a fence; a
late write loses its locks when that connection closes; a late prepare is settled by the home shard.

The simulation also replays prepare, commit, finish, resolve, snapshot, settlement, probe and
replication requests on other connections, 3.5 to 7 s later, and receivers tolerate that. It does not
replay a locking `ExecuteRequest`, which would run again: refusing it would cost a lookup in the
decision log for every transaction, for a case that the transport excludes.

## Paths

Counts for 15,000 seeds. The longest recovery that was recorded for a passing seed, in any run, was
9.7 s.

| Path | Count | Fault | Count |
|---|---|---|---|
| Acknowledged append | 3,913,356 | Crash, of one node or all | 62,441 |
| 08007 | 7,044 | Pause | 20,319 |
| 40P01 | 57,945 | Isolation or partition | 49,194 |
| 72000 | 19 | Connection reset | 7,237 |
| Fence | 279,299 | Stalled message | 79,933 |
| Participant asks the home shard | 180,249 | Clock jump | 14,411 |
| Prepared, and committed in a later epoch | 10,431 | Old or empty disk | 18,978 |
| Prepared, and aborted in a later epoch | 12,469 | Failed write or sync, full disk | 20,264 |
| Further chunk of a large commit | 35,661 | Overloaded store | 7,233 |
| Shard copy requested | 69,578 | Metadata outage | 7,360 |
| Expiry of decisions | 6,263 | Metadata saved, or restored from that state | 4,218 |
| Worker crash after a checkpoint | 105,643 | | |
| Worker crash after garbage collection | 104,262 | | |

The two crash counts include the crash that ends each run. The test fails if its fixed seeds stop
reaching one of the rare paths.

## Mutations

`scripts/check-mutations` applies each entry of `tests/simulation/mutations/mutations.toml` to a copy
of the tree and requires its test to fail. A seed is the first of `RandomFaults` that failed.

| Trap | Mutation | Failing test |
|---|---|---|
| A read sees one shard before a commit and another after it | `statement_without_common_snapshot` | Seed 1 |
| | `read_does_not_advance_clock` | Seed 4 |
| | `read_ignores_prepared_rows` | Seed 1 |
| | `commit_below_prepare_timestamp` | Seed 4 |
| An acknowledged commit is above a participant's clock | `worker_snapshot_from_clock_alone`, `snapshot_round_from_clocks_alone` | `Scenario.ReadWaitsForAnAcknowledgedCommit*` |
| A new primary's clock is below served snapshots | `new_primary_ignores_ceiling`, `read_above_ceiling` | `Scenario.NewPrimaryCommitsAbove*` |
| A deposed primary answers | `result_without_lease`, `error_without_lease`, `unlogged_commit_without_lease`, `in_progress_without_lease` | `Scenario.DeposedPrimary*` |
| | `new_primary_ignores_earlier_lease` | `Replication.SuccessorOfPausedPrimary*` |
| A commit follows the verdict `aborted` | `commit_ignores_fence` | `Scenario.StalledAutocommitWrite*` |
| | `commit_ignores_unapplied_fence` | Seed 13 |
| | `aborted_before_fence_is_durable` | `Scenario.VerdictWaitsFor*` |
| A decision is deleted too early | `expiry_ignores_participants`, `expiry_ignores_unreplicated_commit` | `Scenario.DecisionOutlives*` |
| A message is late or repeated | `autocommit_resent_after_unknown_outcome` | Seed 2 |
| | `late_write_keeps_its_locks` | `Scenario.StalledWriteOfAnEnded*` |
| | `late_abort_ends_decided_chunks` | `CommitSteps`, `OneShardInChunks` |
| A transaction loses locks or writes and continues | `statement_ignores_lost_locks`, `prepare_ignores_lost_writes` | `Scenario.TransactionThatLostItsLocks*` |
| | `new_primary_forgets_prepared_locks` | `CommitSteps`, `TwoShards` |
| An old or empty disk is trusted | `old_disk_follows_deposed_primary` | `Replication.OldDiskDoesNotFollow*` |
| | `restarted_replica_counts_toward_fencing` | `Replication.EmptyDiskDoesNotCount*` |
| Segments are deleted early or never | `segments_deleted_before_flush` | Seed 2 |
| | `segments_never_deleted` | `Replication.IdleShardAndDeadReplica*` |
| A failed or missing sync is acknowledged | `failed_sync_retried` | Seed 32 |
| | `acknowledgement_without_sync` | Seed 1 |

Two mutations survived at first. `CommitSteps` missed `aborted_before_fence_is_durable`, because its
lookups do not force a verdict while the coordinator is connected; it got a scenario. Ignoring the
map's epoch after a restart changed nothing, because the deposed primary addresses the replica's
previous incarnation and is refused. Either protection suffices, so that mutation removes both.

## Bugs

1. **A committed transaction lost its writes.** An autocommit statement with more than one chunk lost
   its primary after the `COMMIT` entry. The coordinator reported 08007 and sent its usual abort. If
   the same worker was primary again, it discarded the restored chunks, while the verdict stayed
   `committed`. The home shard now leaves restored transactions to recovery. Found by review and by
   `CommitSteps`. 2 of 6,300 seeds had the same symptom before the fix, and none of 22,200 after it.
2. **An error hid a commit.** An autocommit statement whose `RETURNING` result exceeded the message
   limit committed and then got 54000. Such a request no longer commits. Found by review.
3. **Garbage collection stopped for good.** A new session's REPEATABLE READ snapshot was 0 if no shard
   answered. That also meant "none", so it was never released. Found by review and by the leak check.
4. **New statements got 72000.** The horizon passed the slow clock of a worker that was down. A
   snapshot now starts at the horizon. This took 72000 from 181 in 6,300 seeds to 2 in 7,200.
5. **Shards never served after a metadata restore.** The controller registered a running worker again
   from its stored first heartbeat, under an incarnation that the worker never adopted. Found by 2 of
   15,000 seeds. The mutation is `second_incarnation_is_kept`.

Wrong guesses: `LIMIT 1 FOR UPDATE` does not cancel a request and spoil the commit, and the highest
transaction ids do not break a lookup. Both remain as scenarios.

One seed failed because the final check expected every verdict 1 s after the last fault, and got one
100 ms later. The check now waits, within the same 30 s as the rest of the recovery.

## 112,640 seeds on the code with moves, escrow and joins

64,000 seeds of `KeepEveryPromise`, 38,400 with moves and 10,240 with escrow columns took about 4
minutes on 256 cores. Nine failed, for three reasons. Runs of 5,000 seeds had found none of them.

1. **Two shards lost all their rows** (1 seed). The symptom was only a client that retried forever:
   the shards answered that they did not have the table. etcd had been restored to a time when both
   were being moved. The leader kept its heartbeats from before the restore, which carry no map, so it
   raised its counters without adopting the newer placements. It then rolled the moves back because
   their target was down. That gave the old placement the highest version, and its workers, which had
   long deleted their copies, started the shards as new. Now a leader forgets its heartbeats when the
   stored version decreases, and such a rollback needs every old replica to have accepted the
   placement. `MoveScenario.RestoredRecordOfAFinishedMove*` fails without the change.
2. **A removed replica kept its log** (4 seeds). Installing an empty base keeps the entries that follow
   it, and an untrimmed log follows index 0. My first guess, a mismatch of epochs, was wrong.
3. **A coordinator was told that it had been replaced** (4 seeds). It had registered with an empty
   etcd, which was then restored to a state with a higher incarnation of an earlier process. Comparing
   with the map version fixed three seeds. The fourth needed the rule that a coordinator is replaced
   only by a successor that the leader hears from.

## 153,352 further seeds, three quarters of them with moves

Six failed. A change of timing changes every seed's run, so a failing seed that passes after a fix
proves nothing: the first two have directed tests that fail without their fixes.

1. **An acknowledged transaction was stored in part**, with 2 replicas. A move made `{A, B}` into
   `{A, B, C}` while B was paused, and A and C committed a `PREPARE` entry. Then A's disk was replaced,
   C paused and the move was rolled back. B had never heard of C, so the takeover did not ask it. The
   entry that adds a member now also needs a majority of the old members. With 3 or 5 replicas a new
   majority already contains one. See `Replication.ThirdMemberDoesNotCommit*`.
2. **A transaction id was used twice, which gave a wrong verdict.** A coordinator got an id block while
   no worker was reachable, and etcd was then restored. A coordinator now uses a block only once the
   responsive workers have saved it. See `Scenario.IdIsNotReused*`.
3. **A coordinator crashed on a map without its workers.** It had version 1 from an empty etcd, and then
   received the changes since version 1 of the restored one. It now asks for the whole map.
4. **The leak check was wrong** in two seeds: it read the last heartbeat of a worker that had been
   removed and had exited. It now skips such workers.
5. **An administrative function did not return**, after etcd had been lost and restored.

## 158,720 further seeds

One failed: a transaction id was used twice after four restores of etcd within 10 s. Two recoveries
heard from different workers, both knew id block 5 as the highest, and both skipped exactly 1,024
blocks. Requiring a majority of all workers for each block would be exact, but would keep coordinators
from starting in a cluster that has lost half of its workers, which is far more likely. The skip now
varies with the time, by up to 8,192 blocks and 2^30 epochs. That makes a repetition improbable, not
impossible.

`CommitSteps` then failed with a sum of 0 and the verdict `committed`: after a power loss of all
workers, the statement was still retrying its snapshot when the sum was read. A separate model run found
my first replacement of that check, and of the leak check, weaker than needed. A sum of 0 is now
accepted only if the statement had reached no shard, and only removed workers are skipped.

## 105,600 further seeds

One failed, again by reusing an id: a leader allocated a block from a restored counter before any worker
had reported, repaired the counter, and then delivered that block. A participant took the commit
timestamp of the id's first transaction, which hid its write. A repair now discards undelivered blocks,
and none is delivered while a repair is due. Every safety failure in these four rounds, but one, needed
a restore of all of etcd.

After that fix, 107,520 new seeds passed: 56,320 of `KeepEveryPromise`, 46,080 with moves and 5,120 with
escrow columns. The administrative function that did not return was never explained; 202,240 later seeds
with moves did not repeat it.

## Seed 40313 of `ConstraintFaults`: a worker retains a snapshot

Transaction B waited in its SERIALIZABLE validation for A. A stalled frame then delayed A's abort and
cost the coordinator that connection. B's abort arrived on the next connection, but a `CancelRequest`
names a stream of one connection, so none could reach B's request. The request slept on A's queue,
which B's end did not notify, and kept its snapshot. The first guesses, a cycle between the two
validations and a half-open connection that the keepalive missed, were wrong: a trace of both
transactions showed B ended and A's abort still in flight when the check ran.

Lock waits already woke at their own transaction's end; waits for another transaction now do too. The
same defect made `COMMIT` hang after `tessera_resolve_xact` had aborted it, for as long as the other
transaction stayed in doubt, which is the regression test.

## Not covered

- Corrupt blocks, and monotonic clocks with different rates.
- Old metadata together with an old disk in one run.
- Fences of an id block are deleted only when a later decision of that block expires, so the last
  ones of a dead coordinator, and those of ids that a client made up, stay in the shard's state.

## After parallel commit, early release and indexes

About 120,000 seeds of the six random workloads at 06a89df had 7 failures, all of them a workload that
did not resume. Two changes made each of the 7 seeds pass; I traced one seed for each.

**A void vote looked open** (SchemaChangeFaults 7260043; the other four of that workload and
KeepEveryPromise 8111133 were not traced). A transaction voted on the condition that its predecessor commits. The
predecessor was in doubt for so long that the coordinator answered 08007 and stopped asking. The
predecessor then aborted, which voids the vote. Recovery found a transaction without a vote and with a
connected coordinator, answered "in progress", and so its rows stayed locked. A prepared transaction whose
vote is void is now fenced. `VoidVote.AbortsAfterItsCoordinatorHasStoppedAsking` fails without that.

**Entries of a dropped index** (IndexFaults 7250113). `REINDEX CONCURRENTLY` drops the old index while
statements that were planned with it still run and write entries, which newer statements no longer
delete. An upsert found such a global entry, found no row for it, and tried again forever. Reading the code
suggested a wrong answer as well, and `Scenario.OutdatedEntryOfADroppedIndexIsNoUniqueViolation` confirmed
it: 23505 for a key that no row had. A conflict now first checks that the index still exists, and gives 40001
otherwise. Ignoring the entry would spare the retry, but a mistake in that check would then admit
duplicates. Retiring the index through the states of a build in reverse would be cleaner, and needs a way to
invalidate its readers without dropping its data.

With both fixes, 148,750 seeds of the six workloads pass. They start from the same numbers as the
first round.
