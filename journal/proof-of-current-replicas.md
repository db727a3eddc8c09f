# Proving that replicas are current

Release 0.3 could lose commits in two ways: [abandoned workers returned after a restore of etcd](bugs/resumed-majority-after-restore.md), and
[block images of two running workers](bugs/copies-of-running-workers.md) passed for their directories. The options below were compared by
reasoning; only the chosen ones were built.

## A forgotten abandonment

A majority of running replicas intersects every ordinary takeover. Only an abandonment lets a shard continue without such a majority. So a
new leader has one question to answer: can these workers have been abandoned in writes that etcd has lost? Release 0.3 guessed from a 2.5 s gap in the
worker's own timer, which a partition does not cause, and accepted three kinds of counterevidence, two of them only for 60 s.

| Option | Assessment |
|---|---|
| Require all replicas unless a running controller remembers the previous term | A paused leader remembers a term that is not the previous one, so all controllers must answer. The loss of a zone with a controller and a worker then stops failover |
| Record abandonments on a majority of three controllers | Sound, but two lost zones, the main reason for an abandonment, take that majority too. Existing clusters have two controllers |
| A restore command that raises a generation | A copy of etcd's directory bypasses it |
| Let a standby watch etcd without a gap | The gap of etcd's own election must be tolerated, which again needs a delay of the abandonment. The knowledge must also be handed on across restarts |
| A lease from the leader to each worker, which an abandonment waits out | Chosen. It covers pauses and partitions alike, needs no new message, and works with one or two controllers |

The lease lasts 16 s, so an abandonment waits (16 + 2) × 10/9 = 20 s instead of 3 s. A shorter lease could expire during elections of etcd and the
controllers on a loaded machine. A longer one delays every emergency. New clusters keep two controllers, because a third would prove nothing more.

Two more holes appeared while the proof was written down:

- A resumed worker was cleared once *any* shard was confirmed, but a partition can contain all replicas of another shard. A new lease now needs all
  of the worker's shards. For the same reason, a new coordinator is kept from each unconfirmed shard instead of being refused its membership lease.
- After the replacement delay, the abandoned majority would have replaced the missing survivor, and so confirmed itself. Moves now wait.

A review found a third. The leader answers heartbeats from its last durable state, so a worker that returned during the write of its abandonment
got a new lease. The leader now withholds it from the start of that write until it knows the outcome, which after a failed write is the next read of the state.

The cost: after over 16 s without a leader, with a controller restarted or down and a worker dead, that worker's shards need it back or abandoned. Release 0.3
failed over. That run is indistinguishable from the one that lost commits. Such a shard keeps a serving primary, because a failback would stop it.

No protocol can stop a majority that keeps running with its own coordinator while traffic is promised to continue without controllers. That is an assumption.

## Images of running workers

The controller's frame count was up to 200 ms old, died with the controller, and was allowed to be one frame ahead, because recovery drops a corrupt last frame.
One frame can hold a commit, so the comparison is now exact.

| Option | Assessment |
|---|---|
| All replicas' counts in each commit response | Exact, but adds bytes and work to every commit |
| Counts in the probes | Up to 250 ms old on an idle coordinator, while the reproduction kills the workers directly after the commit |
| A notice to four witnesses after each sync, with a token bucket | Chosen. It reports every frame below 20 per second, and costs a busy worker 80 calls per second |

The marker that depends on `STATX_BTIME` stays, because it also works when every process has died. A worker now warns if it cannot use it.

The notices changed the simulation's schedule, and `LostMember.EmptyReplicasDoNotStartANewShard` failed: a new shard commits for up to one heartbeat
before the controller records it as initialized, and three emptied disks then started it again. A missing log with a synced frame now counts in that interval too.
