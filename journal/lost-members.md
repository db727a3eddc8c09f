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

## The record needs a witness

Accepting that case was wrong. `LostMember.RestoredRecordOfACleanStopVerifiesNothing` loses an acknowledged
commit with a restored etcd and only one restored disk, if the third worker has been down since the stop. Both
faults are within the documented assumptions. The returning worker then fails a check on its conflicting log.

Everything on a disk can be restored, so no stored value can tell the two histories apart.

| Option | Assessment |
|---|---|
| Detect the restore by inode numbers, change times or etcd's cluster id | Misses snapshots of a block device |
| Require one voter that has stayed up | It can have been cut off since the stop, and then knows nothing newer |
| Remove the record | A worker could not be restarted while another one is down |
| Require the leading controller to remember the stop | Chosen. Every start passes through a leader, and its memory cannot be restored |

The leader forgets the stops after a failed write. That is not enough: if it was paused, and etcd is restored to
its last write, its next write succeeds. So it also forgets them when its lease has lapsed. What remains is the
assumption that another leader's term, a worker's run and both restores do not fit into one lease of 2 s.

The price is that a cluster whose controllers have stopped too waits for all members again, as in release 0.1.
Abandoning the missing one loses nothing.

The start or the end of a copy after the log had closed also stored a checkpoint that covered the stop record.
The check is now in the one function that stores checkpoints.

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
