# Commits and locks under the timestamp quorum

## Problem

Commits waited for announcements and acknowledgement delays, which relied on clocks, and each write before a `COMMIT` waited for a follower
([confirmation-rounds](confirmation-rounds.md)). The [timestamp quorum](timestamp-quorum.md) replaces them. Its design left open where each wait belongs.
[transactions.md](../docs/internals/transactions.md#real-time-order) has the resulting rules.

## Decisions

The rejected options were not built, so they have no figures.

| Decision | Rejected option |
|---|---|
| The connection withholds its output until the revealed timestamp is stable. | A wait in the driver before each batch is simpler, and remains for transactions without a connection. In a routine, it would add up to a round to each statement while a hot row is locked. A wait at the end of each statement in the session misses notices, errors and streamed rows. |
| After a timeout, the withheld output is replaced by 40001. Command tags that were written while the gate was open stay. | Closing the connection would make every outcome unknown. |
| **The primary runs the round of a release, and delays its next vote instead of the release.** The design had the coordinator send a bound with `ROLLBACK`, and the worker run a round only after errors and disconnections. | That needs two mechanisms, and keeps locks for a round longer, or for good without a majority. The order is the same, because only the next holder's timestamp matters. The price is that a commit on that shard within one round trip of an abort waits for the remainder, and that a primary must reach a majority itself. |
| A new primary starts with such a round. | Its predecessor's pending round would be lost in a move. |
| A write by key is tested against the round of its message, and a scan waits for one of its statement. | A round for each statement adds messages to routines. A write by key waits for all undecided writers of its row, so only a change of the primary can outdate it. |
| A request by key that has changed no row is repeated if its snapshot is below the bound. | Repeating only those without a row needs the operators to report that. Locking a row twice is harmless. |
| If a later locking request is already in flight, the ceiling is tested instead. An earlier one [does not prevent the repetition](bugs/missing-row-beside-insert-chunk.md). | The repetition would overtake it. A group of a pipeline is undone if a member finds no row, chunks with `ON CONFLICT` are sent one at a time, and concurrent changes of global indexes follow their statement's first bound. Raising the shard's clock afterwards would not suffice: a delayed commit can arrive between the read and that request. |
| A commit is accompanied by an ordinary round. | Proposing the hint would make the commit timestamp stable for certain, but would raise the bounds of all readers to their hints, and so repeat their reads. |
| An error carries one timestamp, which is both revealed and within the ceiling. | Three fields in `SqlError` save at most a round after an error. |
| A status lookup waits for its round first. | Beside the round, `in progress` would need a ceiling from every voter. |
| The `NOTIFY` queue and the id shards run a round on the primary. | Their requests have no session. |

## Round trips

`CommitRounds.OverlapTheRequestsOfATransaction` counts them in the simulation, with 4 ms per round trip and no other load.

| Request | Round trips |
|---|---|
| A write by key or an `INSERT` in a transaction block | 1, instead of 2 with a follower's confirmation |
| `COMMIT` of two shards | 3: the round, the request and its replication |
| An autocommit write | 3 |
| Two writes on two shards and their commit, in one message | 4 |

While timestamps are ahead of the wall clocks, as after a failover, the accompanying round proposes too little, and a commit takes one more.

## What the tests showed

- A coordinator sends the outcome to the shards before the timestamp is stable, so that locks are released sooner. If it is cut off at that moment, its client
  gets 08007 for a commit that all shards know. `StatusRelay` had demanded an acknowledgement there.
- A timestamp more than 2 s ahead becomes stable only after the members have synced a new ceiling, so slow disks then delay answers too.
- A failover alone does not test the revealed start of a successor: the wall clocks pass the former ceiling during the failover. `FormerPrimary` first raises that ceiling by an hour.
- `test_replaced_worker_and_uninformed_replica_lose_commits[pause]` demanded an answer from two resumed workers after a restore of etcd. By then, a generation without them has
  replaced theirs, and its workers are silent, so they could still be serving a client. The case that also accepts 40001 remains.
- The random simulation passed 600 seeds with stopped and stepped clocks, raised worker clocks, moves, increments and `SERIALIZABLE`. Its only failure, in another 150, was the
  simulator's: input that arrived during a pause with stopped clocks was delayed by the length of the pause.
