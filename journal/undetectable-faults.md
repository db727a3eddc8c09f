# Faults that cannot be detected, and refusals that must stay

Each of these was once a bug or a stronger promise, and is now an [assumption](../docs/reference/guarantees.md#assumptions) or a refusal. Each argument names a run
that must serve, and that is equal to the faulty run for every process that could decide. The tests are in tests/integration/recovery/test_undetectable_faults.py.

| Fault | The equal run | What a fix would give up | Test |
|---|---|---|---|
| Two disks return to block images, and all witnesses have died | A power failure at the time of the images leaves the same bits on every disk | That a cluster serves after a power failure (REP-19) | `test_block_images_without_witnesses_lose_commits` |
| Two abandoned workers run, cut off with a coordinator | The controllers and the third worker are down. The three processes receive the same messages | Traffic without controllers (REP-6) | `test_isolated_abandoned_workers_confirm_commits` |
| A hypervisor stops the clocks of a coordinator, which then misses DDL | No pause. The process has neither received a message nor seen time pass | Statements that use cached definitions without a round trip to shard 0 | `test_stopped_clocks_extend_lease[function]` |
| A dead worker's shards wait after 16 s without a leader, if a controller has restarted | That worker is the survivor of an abandonment that a restore of etcd has erased | Acknowledged commits, as [in release 0.3](proof-of-current-replicas.md) | The refusal is tested |
| All replicas must return after a reboot of all workers | One of the two that have returned has an older disk, and the third has the only copy of a commit | Acknowledged commits (REP-22) | The refusal is tested |
| An abandonment waits for 20 s | The worker still holds its registration lease | Failover within 16 s of an outage of the controllers | The wait is tested |

## Block images

Let run A lose power at time t, and restart. In run B, the cluster continues after t and commits on two replicas while the third is down; then all processes die, and those
two disks return to their images from t. If no other disk was written after t, every disk has the same bits in both runs, so the same processes do the same. A must serve (REP-19).

So a fix must write to a third disk before it acknowledges a commit that only two replicas have, and must read that disk before the shard serves again. No disk can have both duties:

| Third disk | Why it cannot be required |
|---|---|
| The third replica's | It is down during the commit, and one worker's failure must not stop a shard |
| etcd's or a controller's | Commits continue without them (REP-6), and an empty etcd must do (REP-7) |
| A coordinator's or another worker's | In A, the shard must serve once its own replicas are back (REP-19). So let that machine stay off in both runs |

Such a disk can only make the loss less likely, as the controller's record of the frame counts does: it is written every 2 s while a replica is down. A durable witness on
a coordinator would help only if it reported before the takeover, and would add a sync to each commit of a degraded shard. It was not built.

## Abandoned workers that keep running

Let run A lose the third worker, etcd and the controllers to crashes. In run B they are only cut off from the other two workers and a coordinator, and the operator abandons those two.
These three receive the same messages in both runs, so they commit in both or in neither. In B, the third worker continues alone, and their commits are lost.

Refusing in both is simple: a primary without a registration lease would need all of its replicas. But A includes the loss of a single machine that runs a worker and the only
controller, after which all of that worker's shards would stop within 16 s, against REP-6. B needs an operator to state, wrongly, that two machines are off. Making `abandon`
wait for all coordinators only moves that statement to their removal, and the coordinators of a lost zone never return.

The primary could instead require contact with a majority of all workers. That would refuse B in a large cluster whose isolated side is small, but not with three workers, and
not if the other side is the small one. It would also stop shards in A that have lost nothing, once half of the workers are down. So no rule refuses B and keeps REP-6.

The [timestamp quorum](timestamp-quorum.md) is such a rule, with five members in place of all workers. It refuses B unless the isolated side has most members, which it
always has with three workers.

## Stopped clocks

A primary whose clocks have stopped, and which has received no message, is in the same state as one that was never paused. So it can refuse only if every read waits for a message
that a follower has sent after the read arrived. No bound on a lease helps, because no process on that side sees time pass. This fault is therefore detectable, but only at that cost.

A prototype made each response to a statement wait for a heartbeat to one follower, shared by concurrent requests. It passed the test in its one run. With development builds, three workers and
four loaded cores, prepared point reads gave these rates in alternating runs of 3 s:

| Clients | With leases | With a round trip | Ratio of the medians |
|---|---|---|---|
| 1 | 11,094, 10,308, 9,935 | 6,913, 7,028, 7,331 | 0.68 |
| 32 | 40,870, 39,797, 41,143 | 31,076, 30,369, 26,173 | 0.74 |

That prototype was rejected. [Confirmation rounds](confirmation-rounds.md) have since replaced it for all reads of rows, snapshots and status lookups.

A coordinator's cached views, functions and roles still expire by its clock. The same argument applies to them: each statement would have to
read shard 0, because every statement uses a role. That would put all traffic on one shard, and stop it during that shard's outages.
[It was built later](bugs/stopped-clocks-extend-definition-lease.md), with reads that a loop's statements share, and an exception for known outages.

## Other limits

An abandonment of two replicas loses the commits that only they had, and no other process has those bytes. Another cluster's transaction id can get a verdict, because
an id is a 64-bit number that clients keep as such, so two clusters that never communicate can only make a collision [unlikely](id-ranges.md).

## Two holders of an advisory lock

A paused coordinator and a dead one send the same messages: none. The lock of a dead coordinator's session must be released, or its key is blocked forever. So the lock of a
paused one is released too, and its client cannot be told, because its only connection ends at the paused process. `test_advisory_lock_has_two_holders_during_pause` in
tests/integration/locks shows this. The same holds if the network separates the client from its coordinator. It holds for any server: a client that is paused between reading
its socket and acting cannot be told in time either. [The other cases are fixed](bugs/two-holders-of-advisory-lock.md): a coordinator that runs ends the session before a successor's
statement returns, and one that resumes does not confirm the lock again. Replicated locks would keep the session in a failover, but would not change this case. The former holder reads and commits
nothing (LOCK-10), so a value of `nextval` that it fetches under the lock can serve as a fencing token.
