# The timestamp quorum

## Problem

Real-time order came from five mechanisms: snapshot rounds, time leases, commit announcements, confirmation rounds and definition leases.
They waited for the slowest worker or for shard 0, and some relied on clocks. On separate machines, the uniform mix kept 22% of its rate beside one
`REPEATABLE READ` loop, 57% as an ordinary role, and 68% with a slot ([fleet-time](fleet-time.md)). One replicated maximum replaces all five.

[docs/internals/timestamp-quorum.md](../docs/internals/timestamp-quorum.md) describes the design. This file covers the quorum itself, not the transactions that use it.

## Decisions

| Decision | Rejected option |
|---|---|
| A generation names random process ids and disk ids, which the controller fetches. A member needs no map. | Incarnations repeat after a restore of the metadata, and do not tell an empty disk from the member's own. |
| A restart is proven by another process with the member's disk id or address. | A process with only its name can run beside it on another machine. |
| A member has one pair of maxima and one seal, which refuses all generations up to its own. A seal is the whole stored record. | A state for each generation needs garbage collection, and does not let a client skip generations. |
| Rounds are one-way messages of scalars, matched in a ring of 256. A round is repeated after four round trips, at least 2 ms, with a backoff up to 100 ms. | A call allocates a callback and a timer for each member. |
| A round starts only for a request that no round in flight satisfies, at most every half round trip. | Rounds while anything waits send two or three for a single request. |
| A waiter gets the bound of its first fresh round. | The latest bound is higher, and would repeat reads. |
| Only proposals raise the disk ceiling. The first round after 4 s without any waits for one sync. | Following the member's wall clock syncs idle disks, and lets one wrong clock set the start of a recovery. |
| A successor is named only if a majority answers or has ended, and only if it replaces a failed member or scores higher. | A successor cannot be withdrawn. Equal ones would alternate. |
| After a reboot, a quorum of one recovers from the shards. | Its only disk can be an old copy. |

The first design had two faults, both found by reasoning. Each has a test and a mutation.

- **The hint was the next proposal plus a margin.** A hint that becomes a stable snapshot is itself a proposal, so each such statement added a margin
  without a round in between. The margin, half of the shortest round, is added only to the clock estimate and the last bound.
- **A client kept its stable values across a recovery from the shards.** That start can be below a stable clock estimate, so the client would have
  acknowledged later commits without a round. The fence lowers them.

The random simulation passed 1,500 seeds before restarts counted as seals. Its default seeds miss most mutations, so each has a directed test.

## Members of small clusters

| Decision | Rejected option |
|---|---|
| Workers are a majority, so one worker is the only member of its cluster. | The only coordinator as the member makes a round a function call. But coordinators that are killed and replaced at new addresses are never proven to have ended, and cannot be abandoned, so the cluster would stop for good. |
| Three or four workers get coordinators as further members. | Three workers alone tolerate one failure, not two. Since rounds ask only a majority, five members cost one more message. |
| Three members if five would put three into one zone or machine. | The largest size always. |
| A generation with a dead member is replaced by a smaller one. | Four live members of five tolerate no more failures than three of three, and depend on more nodes. |
| A generation shrinks to one member only without a live majority, or with one worker. | Always: the loss of that worker would outlast the return of the others. Never: the first version did that, and stayed unavailable after an abandonment that left one live worker. |
| A worker that restarts without a reboot counts as sealed, with the values in its `RestartRecord`. | With disks alone, a crash of one worker and a coordinator beside the restart of another worker left three disks, so all shards had to serve. Six existing simulations with one replica failed that way. |

## The fence

A recovery from the shards can start below a stable value of the old generation. A coordinator that still holds that value would acknowledge later commits without a round.

| Option | Verdict |
|---|---|
| Every request carries its generation, and the shards refuse earlier ones | A field and a check in each kind of message, and one omission breaks the order |
| A new epoch for every shard | A failover of all shards |
| **Each worker's loop sends the fence on its incoming connections, before any later response** | Chosen. No other message changes, and the ordinary path has no cost |

All earlier snapshots then get 40001, not only those above the new start. The start is unknown while the fence spreads, and a client that skips two recoveries would need the lower of two starts.

## Speed

The uniform mix ran with 256 clients on 4 workers and 2 coordinators, on 12 cores of one machine, in a development build. One running cluster switched its variant
every 1.35 s, in random order, for 16 cycles. Other jobs shared the cores (load 42 on 32), so the rate varied from 63,000 to 168,000 tps. The table has the medians of the ratios within a cycle.

| Variant | Rate | CPU per transaction | Variant file |
|---|---|---|---|
| **Kept:** rounds per loop, answered by the members' loops, the fastest majority first, every half round trip | 1 (85,000 tps) | 1 (106 µs) | `0 0 0 50 20` |
| The member's monitor thread answers, over TCP | 0.94 | 1.12 | `1 0 0 50 20` |
| Every round asks all five | 0.93 | 1.05 | `0 1 0 50 20` |
| Rounds per process, relayed by its first loop | 0.98 | 1.04 | `0 0 1 50 20` |
| Half the interval | 0.98 | 1.02 | `0 0 0 25 10` |
| Twice the interval, and at least 200 µs | 0.95 | 1.03 | `0 0 0 100 200` |

Only the thread's cost is clearly beyond the noise. An earlier run of 10 cycles, at load 64 and before the hint's margin followed the queueing delay, had CPU ratios of
1.18, 1.05, 1.01, 0.93 and 1.00, and rate ratios of 0.83, 0.87, 0.96, 1.18 and 0.95. With 16 clients, it could not separate any variant.

**Separate machines have not been measured.** There, the loops' shared links pace their writes, which can favor the thread, and the tail of the fastest majority can favor
asking all. Commit a933df3e has the variants, and ebae2443 removes them. After reverting that, start the nodes with `TESSERA_QUORUM_VARIANT_FILE` naming a file with the last column. Each loop
reads it twice per second.

**Answering only on the loops was wrong.** On a link of 50 Mbit/s that large results saturated, the replies waited over 3 s behind them, and reads got 40001. Stalled rounds now also go to the monitor threads.

## Limits

- **Not tolerated:** two old disks in one generation, a member that keeps running beside a copy of its disk, one that returns to an image of its memory before its
  replacement, and abandoned members that keep running [as a majority](undetectable-faults.md#abandoned-workers-that-keep-running).
- **Restored metadata** is detected through one confirmed shard and the members' seals. Waiting for all shards would let one dead shard stop every replacement. A generation that
  no reachable worker has stored, and whose predecessor's members have all restarted, can still be missed.
- The controller's probes carry no cluster id. A process of another cluster with the same name could become a member if it takes a worker's address before that worker's failure is noticed.
