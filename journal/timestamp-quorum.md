# The timestamp quorum

**No transaction uses the quorum yet.** [What remains](#what-remains) lists the work.

## Problem

Real-time order comes from five mechanisms: snapshot rounds, time leases, commit announcements, confirmation rounds and definition leases.
They wait for the slowest worker or for shard 0, and some rely on clocks. On separate machines, the uniform mix keeps 22% of its rate beside one
`REPEATABLE READ` loop, 57% as an ordinary role, and 68% with a slot ([fleet-time](fleet-time.md)). One replicated maximum can replace all five.

## Design

The code is in `src/metadata/quorum`, and the simulation in `tests/simulation/quorum`.

| Part | Job |
|---|---|
| `QuorumMember` | Holds two maxima, the timestamp and the catalog timestamp. It answers only up to a ceiling on its disk, which it syncs 2 to 4 s ahead. |
| `QuorumClient` | Runs rounds. A round asks all members, and ends with the first majority. Its **bound** is their highest value. Their lowest is **stable**: every round that is sent later has at least that bound. |
| `MedianClock` | Estimates the median member's wall clock, which each round proposes. It affects only speed. |
| `select_quorum_members` | Chooses five, three or one: workers before coordinators, spread over zones and then machines. |
| `GenerationPlanner` | Computes the next `QuorumState` from the stored one. The controller stores it by compare-and-set. |
| `controller/quorum_service` | Runs the planner on the leader after a node's process or status has changed, and with a backoff otherwise. The record is part of the cluster map. |

Every worker and coordinator runs a member on its monitor loop. A coordinator's has no disk. `tessera_nodes.is_quorum_member` and the controller's metrics show the generation.

A **generation** is a fixed set of processes. To replace it, the controller stores a successor, **seals** the members for it, and stores its start values:

| Evidence | Start values |
|---|---|
| A majority of seals | Their maxima. A client that has seen one seal collects the others itself. |
| A majority is sealed, restarted or abandoned, and more than a majority of the disks answer | Their highest ceiling. One disk can be an old copy. |
| The same with fewer disks, and every shard is served | Above the shards' ceilings too. `shard_recovery_generation` records this. |
| Timeouts | None: silent members can still serve a client. |

| A transaction needs | Calls |
|---|---|
| A bound that is fresh for an event | `request_round` after the event, and later `find_bound` or `wait_for_bound` |
| A stable timestamp or catalog timestamp | `request_stability` early, and `wait_until_stable` before the response |
| A snapshot beside its round | `compute_hint`. The result counts if the bound is at most the snapshot. |
| A value for a feed or the horizon | `get_stable_values` |

## Decisions

No figure here is from real machines.

| Decision | Rejected option |
|---|---|
| A generation names random process ids and disk ids, which the controller fetches. A member needs no map. | Incarnations repeat after a restore of the metadata, and do not tell an empty disk from the member's own. |
| A restart is proven by another process with the member's disk id or address. | A process with only its name can run beside it on another machine. |
| A member has one pair of maxima and one seal, which refuses all generations up to its own. A seal is the whole stored record. | A state for each generation needs garbage collection, and does not let a client skip generations. |
| Rounds are one-way messages of scalars, matched in a ring of 256. A round is repeated after four round trips, at least 2 ms, with a backoff up to 100 ms. | A call allocates a callback and a timer for each member. |
| A round starts only for a request that no round in flight satisfies, at most every half round trip. | Rounds while anything waits send two or three for a single request. |
| A waiter gets the bound of its first fresh round. | The latest bound is higher, and would repeat reads. |
| Only proposals raise the disk ceiling. The first round after 4 s without any waits for one sync. | Following the member's wall clock syncs idle disks, and lets one wrong clock set the start of a recovery. |
| A successor is named only if a majority answers or has ended, and only if it scores higher. | A successor cannot be withdrawn. Equal ones would alternate. |
| A quorum of one recovers from the shards. | Its only disk can be an old copy. |

The first design had two faults, both found by reasoning. Each has a test and a mutation.

- **The hint was the next proposal plus a margin.** A hint that becomes a stable snapshot is itself a proposal, so each such statement added a margin
  without a round in between. The margin, half of the shortest round, is added only to the clock estimate and the last bound.
- **A client kept its stable values across a recovery from the shards.** That start can be below a stable clock estimate, so the client would have
  acknowledged later commits without a round. It lowers them to the recovery's timestamp.

The random simulation passed 3,000 seeds. Each of the 13 mutations fails its directed test, but the default seeds of the random one missed most of them.

## What remains

- **Coordinators have no `QuorumClient`.** Each loop needs one, with a map listener that passes `ClusterMap::quorum` to `set_state`. The console does not show the members.
- **A cluster version.** An older controller drops the record, after which sealed members refuse the repeated generation numbers. Relying on the quorum needs a gate.
- **`QuorumService` passes the primaries' clocks as the shards' ceilings,** from a `SnapshotRequest`. They cover the acknowledged commits, but not the reads at a hint.
- **A recovery from the shards needs a fence.** A delayed request with a bound of the old generation can raise a shard's ceiling after the controller has
  read it, and its coordinator can hold a stable value above the new start. The request for the ceilings should make the shards refuse earlier generations.
  Snapshots of those generations above `shard_recovery_timestamp` must get 40001. The simulation treats the shards as one number, and omits this.
- **Restored metadata.** The controller adopts a later record from the nodes' maps. Until one of them reports, it can name a second successor. Members that are sealed for the first do not count as stopped, so the
  replacement waits, but restarted ones do count. It should adopt a later seal, and plan nothing while any shard is unconfirmed. Only the adoption has a test.
- **Not tolerated:** two old disks in one generation, an abandoned member that keeps running, and a member that keeps running beside a copy of its disk.
- **Speed.** Nothing is measured. Missing are a dedicated thread for the member, a function call for a member in the client's process, and the variants of one
  client for each process and of asking three members first. `wait_for_bound` and `wait_until_stable` allocate a coroutine frame and a timer.
- **Transactions,** in this order, after the deletion of time leases:
  1. A commit, and a release without one, carries a fresh bound. A client gets nothing until the commit timestamps that it reveals are stable.
  2. Snapshots, feeds and the horizon use stable values. Delete snapshot rounds, announcements and the workers' wall clocks.
  3. Reads run at the hint, beside their round. Delete confirmation rounds.
