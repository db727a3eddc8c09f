# Replication

## Problem

2,048 shards on 3 replicas each must commit about 150,000 entries/s, fail over within 3 s and
survive a disk that comes back old or empty. One Raft instance per shard would bring 2,048 election
timers and heartbeat streams per peer, and Raft assumes that a disk never forgets. We kept Raft's
log rules, let the controller appoint primaries instead of electing them, and made everything that
costs a system call a property of a pair of event loops.

## Decisions

**One call per batch, answered after the sync.** The response lists only rejections, so an
acknowledgement costs no bytes per shard. The same call gives loss detection, a count of bytes in
flight and the lease renewal. One-way messages in both directions would have needed sequence numbers
and per-shard acknowledgements; we did not build them.

**Links are keyed by incarnation.** A restarted peer is a different follower, with no match index
and no lease. That one rule covers empty disks, changed loop counts and late acknowledgements.

**Records are numbered per replica.** A checkpoint stores the last number together with the epoch
and the unapplied entries, so it replaces every earlier record and nothing pins a segment. Replay
by log index alone was rejected on paper: a follower can apply and checkpoint entries before its own
sync, and after a crash the superseded tail of an earlier epoch would follow the checkpoint.

**The receiver pulls copies.** A lagging follower and an appointed primary that is behind then use
the same code, and a copy needs no epoch because it holds committed state only.

**The salt is in the file name.** A recycled segment still contains user data, which could imitate
a frame. Renaming the file invalidates all of it without a write.

## Requests in flight

The first version sent a request in every loop iteration that had an entry. At 150,000 entries/s the
profile had 64% of its time in the kernel, mostly in socket writes and wake-ups. We then limited the
partly filled requests in flight per link. The table has the medians of 3 alternating runs of
`replication_benchmark DIR 4 150000 200 4` on an otherwise idle machine:

| Limit | 16 cores: CPU per entry, p50 | 4 cores: CPU per entry, p50 |
|---|---|---|
| none | 54.8 µs, 0.76 ms | 22.7 µs, 1.86 ms |
| 2 | 48.0 µs, 0.84 ms | 22.2 µs, 1.66 ms |
| 1 | 40.2 µs, 1.00 ms | 21.5 µs, 1.97 ms |

We expected a large gain and got a small one: when cores are scarce, batches grow by themselves. We
chose 2, because commit latency is part of a hot row's lock hold time. The constant is
`kMaxInFlightPartialRequests`. At 1,000,000 entries/s an entry costs 8.3 µs on all three replicas
together, so at the target rate most of the cost is per message and per sync. Fewer loops per worker
mean fewer links: on a busy machine, one run with 1 loop per worker took 16 µs per entry, and one
with 4 loops took 47 µs.

In a 1 GB burst, 15% of the CPU time went into checkpoints that copied the uncommitted backlog into
the store. A checkpoint now waits up to 5 s for the backlog to drain. We measured that change only
on a busy machine and together with the limit above (583 and 857 entries/s before, 1,015 to 1,188
after). The largest cost in that profile was the kernel allocating page cache.

## What the simulation found

Both bugs were in the rule "without a current majority, wait for all members", and both needed a
membership change together with a lost disk.

1. One seed in about 6,000. An isolated primary logged the removal of node 1 from {1, 2, 3}. Nodes 1
   and 3 committed in the next epoch, and node 3 lost its disk. The best remaining log named {2, 3},
   both answered, and node 1's entries were dropped. A takeover now also waits for the last
   membership known to be committed. That would make a restart wait for a dead node removed long
   ago, since commit indexes are logged only with entries, so the primary repeats the membership
   entry after a removal commits.
2. One seed in about 29,000. A replica that crashed during a copy restarted with an empty log. With
   a wiped primary and a new learner, the whole placement looked like a new shard, while the data
   was on the member being replaced. The replica now keeps its log and membership through the crash.

## Removing protections

Each protection was removed in turn, to see whether the tests notice.

| Removed | First failing random seed (of 500) | A scenario fails |
|---|---|---|
| Waiting for earlier leases | 1 | yes |
| Raising the clock above the ceilings | 1 | yes |
| Not counting a restarted replica | 12 | yes |
| Taking the epoch from the cluster map | 5 | no |
| Flushing the store before releasing segments | 1 | no |
| Syncing before acknowledging | 141 | yes |
| The lease assumed after a restart | 2 | no |
| Revocations in lease renewals | 85 | yes |
| Catching up completely before counting | none | yes |
| Consulting the committed membership | none | yes |

Revocations and complete catch-up at first went unnoticed. Every shard had constant writes, so a
deposed primary always learned of its successor from a rejected append. The random test now leaves
some shards without writes, and both cases have a scenario.

After these changes, seeds 200,000 to 249,999 pass.
