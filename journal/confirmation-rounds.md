# Confirmation rounds

**Deleted.** Ceilings and the timestamp quorum have replaced them: see [commit-bounds](commit-bounds.md).

## Problem

A hypervisor can stop all clocks of a paused machine. A primary then resumes with a valid lease, after its successor has committed.
[No local check can tell](undetectable-faults.md#stopped-clocks), so a current answer needs a message that left a quorum after the read had arrived.

## Options

| Option | Outcome |
|---|---|
| A heartbeat before each response | The earlier prototype. It covered only statements, and cost 26 to 32% of point reads. |
| A failover waits until the old primary or all coordinators have answered | One lost machine with a worker and a coordinator would stop its shards. Not built. |
| A check with the controller at the coordinator's reply | The controller can be paused too, and traffic must continue without it. Not built. |
| **Rounds that the reads of a loop share, only where a response claims to be current** | Chosen. |

Each request takes the next round number at its arrival, and each replication request carries the latest one. Any response confirms all rounds up to that, because it
first delivers the follower's revocations. A link has at most one empty request in flight, and it renews no lease, so failovers keep their short leases.

| Response | Round |
|---|---|
| A read whose snapshot the worker takes, a locking read, a write before its commit, an error, an advisory lock | Yes |
| The first round of a snapshot; `in progress`; an unreserved id | Yes |
| A read at a given snapshot, the second round of a snapshot, the resolved timestamp | No: a successor commits above the ceilings, which need no clock |
| A write that commits in the same request | No: a deposed primary cannot log it |

A locking request waits while it still counts as running. Otherwise a cutover could start during the wait, and fail it.

## Cost

Development builds of d4780eeb and of this change ran alternately, with the servers on three cores of a machine at a load of about 70. Reads ran for 3 s, and the mix for 4 s.

| Load | Before | With rounds | Ratio of the medians |
|---|---|---|---|
| Point reads, 1 client: per second | 8,525, 7,339, 7,312 | 6,176, 4,320, 5,382 | 0.73 |
| The same: server CPU per read, µs | 105, 122, 113 | 153, 212, 166 | 1.47 |
| Point reads, 64 clients: per second, with one core for the clients | 41,170, 34,243, 34,830 | 42,135, 36,606, 40,532 | 1.16 |
| The same: server CPU per read, µs | 36, 40, 36 | 47, 53, 46 | 1.31 |
| Uniform mix, 64 clients: per second | 11,972, 10,752, 11,632 | 10,296, 10,545, 11,759 | 0.91 |
| The same: server CPU per transaction, µs | 159, 177, 162 | 170, 186, 177 | 1.09 |

With the servers on 16 busy cores, and so with more loops and less sharing, 32 clients kept 0.59 of their point reads (34,298, 28,239, 37,705 against 20,186, 22,780, 17,999), at 1.9 times the CPU.
By design, an unshared read has four messages instead of two; messages were not counted. With replicas in several zones, such a read waits for a round trip to another zone.

## Mutations

The rounds overlap with the leases, so five mutations of leases now remove both. The [leading clock](change-stream.md#commit-order) hid two mutations of feeds, whose tests now run without
controllers. The new timing hid `read_does_not_advance_clock`, because its test's second primary also followed the first shard.
