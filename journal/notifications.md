# LISTEN and NOTIFY

Notifications must follow the commit, keep its order, and cost other commits nothing. Only the last option was built; the others were
rejected on paper.

| Option | Problem |
|---|---|
| Rows in the change stream | One listener would create the change index on all shards, which adds a key to every write. The resolved timestamp adds 100 ms, and any unavailable shard stops it |
| A table on shard 0 | Ordering needs a second transaction, whose scans pass the deleted rows |
| A broadcast after the commit | A coordinator that dies in between loses a notification unnoticed. A transaction that has waited for another's lock can overtake it |
| An announcement to every coordinator loop | One paused coordinator delays all notifying commits, and listeners can see different orders |
| Chosen: an announcement to one queue in memory | Two extra round trips, beside the lock below. Listeners reconnect when shard 0 changes its primary |

The queue is on a worker because the shard's lease already excludes a second one. Announcements and new listeners also wait for a
[confirmation round](confirmation-rounds.md), because stopped clocks extend a lease. The transaction id makes a dead coordinator's outcome
available to all others.

## Transactions of a lost queue

A transaction can announce itself to one queue and commit after a session has started to listen at the next. At first, its coordinator
repeated the announcement after the commit. That lost the notification if the coordinator failed too, or if the outcome was unknown. Even
without a second failure, a later transaction on the same row could overtake it.

| Option | Problem |
|---|---|
| A maximum commit timestamp, which the next queue waits for | A large transaction would miss it, unless the commit protocol could renew it |
| A new listener asks every coordinator for its older commits | A dead coordinator cannot answer, and its commit can still be in flight |
| Chosen: a shared advisory lock on shard 0, which the first `LISTEN` of an epoch waits for | One more round trip, and shard 0 votes in the commit. Transactions without `NOTIFY` pay nothing |

A vote logs the lock, and a move transfers it, so the next primary has it whenever the transaction can still commit.

`UPDATE ... RETURNING pg_notify(...)` of one row, in transactions per second (development build, 3 workers on 4 busy cores, alternating runs of 2 s):

| Clients | Without the lock | With it |
|---|---|---|
| 1 | 544, 446, 457 | 351, 324, 376 |
| 32 | 5,418, 4,919, 5,579 | 3,347, 3,464, 4,199 |
