# Snapshots from time intervals

## Problem

A snapshot of several shards made two rounds to the workers, and delayed every acknowledgement there
meanwhile. On 16 cores, one session that looped over REPEATABLE READ lookups took the uniform mix from
134,000 to 79,000 transactions per second. A replacement had to keep four orders:

1. A snapshot has every commit that was acknowledged or read before its statement was sent.
2. It has no commit without those that were acknowledged or read before that one's `COMMIT` was sent.
3. It has no commit that started after its first statement had returned.
4. A later read sees what an earlier one saw.

It also had to serve under every set of failures under which the rounds do.

## The planned design, and why it was not built

The plan was to delete the rounds. Cluster time would be the median of five servers' clocks. Coordinators
would keep intervals, stamp every request and do all commit waits, and the controller would start a new
generation of time after three servers were lost. Its models had no locks and no failover. Against the code, it has
these counterexamples:

| Case | Counterexample |
|---|---|
| Controllers down | Three time servers die. Every statement fails, although most shards have a majority. |
| Partition | A coordinator and two replicas of a shard serve it today without any other node. Two such groups cannot both reach a quorum. |
| Small clusters | With one replica per shard, the last worker serves its shards. With four workers and three servers, two deaths can stop the shards that have lost one replica. |
| A zone lost | With two zones, one has three of the five servers. |
| Upgrade | A worker returns with wall clock timestamps an hour ahead. Its shards wait until the controller has stepped the time of the whole cluster. |
| Locks | An autocommit `UPDATE` queues at 100. Its blocker's coordinator dies, so no message carries a timestamp, and it commits at 101, below a snapshot from 150. |
| Failover | A restarted voter knows only the ceiling on its disk, up to 2 s ahead. The successor waits for it, which is longer than the 1 s of its lease. |
| Status retention | `RetentionClock` subtracts durations from timestamps and compares them with the wall clock. A worker's clock would stand still while it is idle. |

The first four are not specific to a median. If every commit needs cluster time, then either its source
stops when it is cut off, or two sources diverge.

| Option | Outcome |
|---|---|
| Extrapolate without a limit when the quorum is lost | Serves, but each commit waits 2 ms longer per second of the outage, and a cold start still needs generations. Not built. |
| Let any node start a generation, and fence the others at the shards | Needs the generation in each shard's log, and gives 40001 to open snapshots at each change. Not built. |
| Validate each read afterwards | REPEATABLE READ does not know its keys. Not built. |
| **Use time only while all workers have granted a lease for it, and keep the rounds otherwise** | Chosen. |

## Time leases

A lease is a snapshot round that stays in force. [transactions.md](../docs/internals/transactions.md#time-leases) has the protocol.
Since no statement needs the server, one server suffices, without an election, a stored state or a change of any format.
The price is that the rounds and their delay stay in the code.

| Rule | Without it |
|---|---|
| Workers keep the intervals, and a commit reads the upper bound when it gets its timestamp. | The queued `UPDATE` above. |
| Every response waits for the highest timestamp that its shards have applied, or for its snapshot if that is lower. | A read, a status or an advisory lock reveals a commit at 108, and a snapshot at 104 lacks it. |
| A statement starts when its snapshot is certainly in the past. | `SELECT 1` returns at 100 with snapshot 105, which has the client's next commit at 102. |
| The window ends at the lowest lease end of all members, with or without shards. | A member without a lease takes a shard over, and commits by its wall clock. |
| It also ends at the lowest lease end that a majority of each shard knows of. | The server's map is outdated, and a worker that it takes for dead serves a shard. |
| A nonmember waits for the leases in its votes, and starts above their ends. | A shard moves to a new worker whose wall clock is an hour ahead, or behind. |
| After a gap between two leases, the window starts at the worker's clock. | A commit in the gap had no commit wait. |
| A clock stays above its expired lease. | A paused worker with a slow wall clock commits below a snapshot from its pause. |
| A worker has a lease in one term at a time. | A coordinator uses the window of the old term, and the new one is an hour ahead. |
| A server starts a new term after a suspension, in which its raw clock stood still. | It issues a window whose leases have expired. The first version did, and a review found it. |
| A transaction with undecided predecessors uses rounds. | After an early release, it misses its predecessor. |

A snapshot is in the past when it reaches a worker, so a coordinator with a wide interval delays only its own statements.
That replaces the planned limit on the lead of requests. It costs the reader one interval width, which could overlap its first read.

Escrow and speculation need only that a loop's timestamps increase, which `HybridClock` still ensures when a better sample lowers the
upper bound. Sequences and catalog reads are ordinary transactions. Garbage collection and status retention see clocks that advance
as before, and a new term follows when a wall clock is 20 ms ahead, so data from earlier releases needs no step of its own.
One reader did depend on the round: the replica check reads the store directly, and now waits for undecided writers itself.

## Ceilings

A successor used to start at the synced ceiling, 1 to 2 s ahead. Under a lease, its commits would wait for that time, and spread it to
the other workers. Requests now also carry a ceiling that ends with the lease and is not synced. The successor has waited for
the lease anyway, so it observes that ceiling without a further wait. A restarted voter still reports the synced one, but then a shard
is unserved for 1 s, in which the time leases expire.

## Rates

A node bounds its rate against the server from its last 64 samples, and adds 0.1% on both sides. It starts with the 10% that the manual
allows, and samples as often as keeps the widening below 250 µs: every 5 ms at first, and every 100 ms later. So a steady error of 9%
costs nothing, and needs no second mode. The planned mode that samples anew for each bound was not built: workers would need a sample
for each commit. `tessera.clock_snapshots = off` selects the rounds instead, which need only the 10% bound.

At first, a node that detected a larger change only discarded its samples. It then trusted a new rate after a few milliseconds, although its
clock had just broken the assumption. Now it needs 8 s of consistent samples, also with another server. A worker reports that state
instead of only letting its lease expire, which would leave the window open for another 600 ms. Snapshots between the change and
its detection, about two sampling intervals, remain exposed.

## Measurements

Release builds on an idle machine, in three alternating runs of 8 s. The second build also has the other changes since 0.3, and its
runs with a reader include the start of the leases.

| Load | Release 0.3 | With time leases |
|---|---|---|
| Uniform mix, thousands of tps | 131, 151, 138 | 141, 154, 135 |
| The same beside one REPEATABLE READ loop | 81, 76, 78 | 128, 117, 122 |
| Its p99, ms | 27 to 30 | 16 to 17 |
| The loop's tps | 475 to 593 | 750 to 845 |

By the medians, the mix keeps 87% of its rate instead of 57%. That misses the target of 95%.

To isolate this change, `bench/run marketplace/snapshot_readers` ran the uniform mix with 96 clients, twice for 6 s in each configuration.
It used a development build, with the servers on three cores of a busy machine, so only the ratios mean something.

| Reader | Mix with rounds, tps | Mix with time leases, tps | p99 with rounds, ms | p99 with time leases, ms |
|---|---|---|---|---|
| REPEATABLE READ lookup | 8,175; 9,296 | 12,585; 11,966 | 55; 48 | 27; 29 |
| `IN` list of 8 keys | 8,956; 6,778 | 13,185; 9,721 | 39; 55 | 27; 37 |

Without a reader, the mix had 14,224 and 11,907 tps, with a p99 of 25 and 29 ms. On average it keeps 64% of that with rounds, and 91% with
time leases. The runs vary too much to tell that from the target of 95%.

After SIGKILL of a worker under the mix without a reader, its shards were written again in 223, 206 and 198 ms before the change, and in
208, 182 and 168 ms after it. Failover under time leases has been timed only in the simulation, where it stays below 300 ms.

## Wrong guesses

- Two directed tests passed with their protection removed, because they used new sessions to avoid inheriting a timestamp. A login
  takes about 10 ms in the simulation, and the error that they injected was 4 ms.
- A test of the lease ceiling through SQL proved nothing: the round of REPEATABLE READ had announced the snapshot to the successor too.
- The existing `CommitOrder` tests take snapshots often enough to start leases, and would have stopped testing the rounds. They now run in both modes.

## Limits

- One slow or unreachable worker, or one unavailable shard, returns the whole cluster to rounds.
- A shard's transfer to a worker that has joined in the last 0.8 s waits for the rest of that time. A failback starts only after 3 s.
- A forward step of a wall clock starts a new term, which takes about 1 s of rounds.
- The server gets ten requests per second from each node. That has not been measured on hundreds of workers.
- A hypervisor that stops both monotonic clocks can make a coordinator use an old window. Such pauses were already unsupported.

## Off by default

Those limits are wrong answers that release 0.3 did not give, so `tessera.clock_snapshots` is now off by default.
[bugs/clock-fault-gives-stale-snapshot.md](bugs/clock-fault-gives-stale-snapshot.md) has the options that were rejected.
