# The controller

The controller has to appoint a new primary within about 2 s of a worker's failure, must never do so
because of a fault of its own, and must never issue an epoch or an id block twice. The alternatives
below were rejected by argument; only the figures under "Measurements" were measured.

## Election without etcd's leases and watches

The usual recipe is a lease with a keepalive stream, and a watch on the leader key. On the JSON
gateway both are long-lived chunked responses with their own failure modes (compacted watches,
expiry during an etcd election), and the simulation would have to model them. A guard on the key's
creation revision also leaves a delayed write of the same leader valid after its timeout.

Instead every write compares the leader key's revision and rewrites the key. All writes form one
chain, so a write with an unknown outcome is either part of the chain or can never be applied. After
any failed write the controller takes the key again and reloads. The store interface has two
methods. The cost is a renewal about every 400 ms and a polling standby, and the client has to
compact the history that the renewals create.

## One transaction per change

etcd allows 128 operations per transaction, and a restart of all workers changes 2,048 shards. A key
per shard would need staged, multi-transaction changes. Records are grouped under at most 97 keys
instead, so every change is atomic. Each record carries the map version of its last change, which
selects both the keys to write and the delta for a node at any version, without a change log.

## Failure detection in ticks

A detector that compares timestamps declares every worker dead after the controller itself was
paused. The monitor counts the 100 ms ticks that the leader ran. That leaves the case in which the
controller loses all workers at slightly different times: the first one fails while the others still
look alive. A failover therefore needs a majority of replicas heard within 0.8 s, not 1.5 s.

If a dead primary's live replicas all report that they lag, one of them is appointed anyway. It
adopts the most advanced log, and the shard would otherwise stay unavailable.

## Outdated metadata

Epochs come from one cluster-wide counter, so one number per worker shows whether etcd has lost
writes. Node ids are hashes of names, because shard logs store them and a counter could assign them
differently after a loss.

Wrong guess: the first version relied on the epochs and id blocks that replicas report, and its test
passed because the test workers remembered them across restarts. A real worker recovers its replicas
only after its first map. After a restart of every process on an empty etcd, the controller would
have issued epoch 1 and id block 1 again before hearing of them. Workers now save the highest
counters in a one-sector file before they install a map, at the cost of one sync per map change.
(Since shards can move, that file holds the whole map: see rebalancing.md.)

This still depends on a worker that saw the lost changes reporting within 1.5 s of the election. A
later report is also acted on, but values issued in between can be repeats.

## Placement

Random placement makes every worker a peer of every other. Fixed groups of three give the largest
replication batches, but put a failed worker's load on two others. Workers form a ring with evenly
spaced zones, and a primary's replicas rotate over its next six workers: at most 12 peers, whatever
the cluster size. Primaries are dealt round-robin, so every range of shards, and thus every event
loop, is balanced within one primary.

## Process liveness in `tessera cluster`

`kill(pid, 0)` succeeds for zombies and reused pids. Each node inherits a lock on its pid file, and
runs exactly while the lock is held. A killed process holds the lock until it has released its
memory, so `start` also requires `/health` from every node and keeps looking for stopped nodes while
it waits.

## Measurements

32 virtual cores shared with compilers (load average 20 to 40), 2,048 shards with 3 replicas, no
table data, 4 workers unless stated.

| Operation | Time |
|---|---|
| First `cluster start` | 2.8 s, 2.7 s; 1.6 s with 100 workers |
| `kill -9` of a worker until all shards serve | 1.67 s, 1.61 s, 1.73 s |
| `cluster start` after `kill -9` of every process | 1.34 s, 1.37 s, 1.38 s |
| The same with one etcd member's data deleted | 5.3 s, 5.4 s; etcd refuses the new member as "unhealthy cluster" at first |
| The same with all of etcd's data deleted | 2.9 s |
| `cluster stop` | 0.4 s |

The idle cluster used 0.11 cores, and 0.61 cores with 100 workers (0.036 in the leading controller).
With the standby polling every 100 ms, the three etcd members used 0.16 cores; at 400 ms they used
0.06. These are single runs under different background load.

The random fault simulation passed 3,000 seeds. Six protections were then removed one at a time.
Three removals failed tests: the revision guard, publishing only after the write, and the counter
file. Three went unnoticed, also by the random faults: the incarnation check on registration, the
0.8 s threshold, and the wait for initial reports. Each now has a test that fails without it.

## Revisions repeat

Seed 5028010 (with moves, at a38aa54) left `tessera_rebalance()` waiting forever. It was first filed as
a liveness problem that later seeds did not show. Replaying it with the operations printed showed an
unfinished rebalance from 17 s earlier, with one of its two moves missing: a state that no controller
had ever computed.

etcd had been backed up at revision 25, emptied, filled again by the leader, and restored from the
backup just when the new history had also reached revision 25. The leader's condition on the revision
held, and it wrote its changed records on top of the backup. The store then had the new header, and
old records in every bucket that had not changed since. The same mix could have brought back old
placements under a new version, so this was a safety bug.

The condition is now on the leader key's value, which has a process token and a write count and so
never repeats. `LeaderElection.RefusesToWriteOnTopOfARestoredBackup` builds the collision directly.

## A leader that the workers cannot reach

On real machines, a partition left the leading controller with etcd but without the workers. It kept
its lease, so the standby that had the workers' heartbeats waited, and shards were unavailable for 14 s.
A standby now takes over when most workers reach only it. The same fault then cost about 3 s.

One case remains. If the controllers are cut off during a cutover, a coordinator can learn of a new primary
before that worker does, and the shard is unavailable until the partition heals.
