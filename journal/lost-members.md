# Shards that cannot get all their members back

A restarted replica cannot prove that its disk is recent, so a takeover after a restart waited for every
member. One lost machine therefore kept a cleanly stopped cluster down. The only way out was to start an
empty worker under the lost name, and two of those lost commits silently and reported them as aborted.

The options below were compared by reasoning; only the chosen ones were built.

## The clean stop

| Option | Assessment |
|---|---|
| A marker file | An old image of the disk has it too |
| A random token in a file and in etcd | Says nothing about the log, whose damaged last frame is dropped as a torn write |
| The id of the log's last frame in etcd | Chosen. It hashes the frame's sequence number with the segment's random salt |

The worker as a whole is not enough: a replica that had not caught up must not become current by
stopping. So each replica's last record says whether it was. The appointed primary, not the voter, looks
up whether the voter's log is verified, because its map is at least as recent as its epoch. A controller
that finds etcd outdated withdraws all verifications and raises all epochs in one write. If etcd and a
majority's disks all return to one clean stop, nothing distinguishes that from the stop itself until another
node reports.

A checkpoint that started after the log had closed covered the stop records, so recovery skipped them and the
worker counted as unclean. The scenario test found this only once other changes had shifted its log's size.
Checkpoints now end when the log closes.

## The override

An override per shard would take hundreds of commands, and would have to expire before an excluded
replica is promoted again. The operator abandons a worker instead. A takeover uses that only when it has
no ordinary quorum, so healthy shards are not affected.

- The old disk is refused, not wiped, because it can hold the only copy of the lost commits.
- Transaction ids have no time in them. The expiry marks could not express the loss either, since they also
  refuse commits. The shard records an id block, and the coordinators skip past it.
- A wait for leases in the takeover would be lost when a second takeover follows. The controller waits instead.
- Timestamps that only the abandoned replicas had granted are unknown. With badly skewed clocks, a
  snapshot from before the abandonment can therefore see later commits.
