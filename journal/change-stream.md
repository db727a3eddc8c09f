# The stream of committed changes

## Problem

Feeds and archives need whole transactions of all shards in commit order. The log is a poor source: increments are logged as deltas out of
order, spills contain undone writes and are logged twice, loads precede their commit, and a copied replica has no earlier entries.

## Finding the changes

| Option | Outcome |
|---|---|
| Scan the versions, with timestamp bounds on each table file | A compaction mixes new versions into old files, so a consumer that lags reads most of the data, and in key order. Not built. |
| Buffers on the primaries, and that scan after a failover | Two mechanisms, of which the slow one runs when the cluster is weakest. Not built. |
| Change records with old and new rows, written at apply | Needs no held horizon. But apply cannot read, so old rows would go through locks, spills, migrations and the log, and loads would still need a scan. Not built. |
| **An index of keys by commit timestamp, with a held horizon** | Chosen. It is one branch in `write_version`, and changes no log format. Copies, restarts and garbage collection treat it as rows. |

The price is that a lagging slot keeps the old versions of every table, and that the index also lists index entries and loads, which readers skip.

## Positions

Two transactions can share a timestamp, and their increments of one row then share a version. Numbering them separately would need a
transaction id in each version, and a replay from a known point. Sending them as one transaction makes the timestamp the LSN, which is
deterministic and comparable between slots without any state.

## The resolved timestamp

The plan sent a lower bound of cluster time through a tree of workers. Cluster time exists only under [time leases](time-intervals.md), so each loop
resolves up to its own clock instead. The tree was not built: a round is one message per worker loop.

The plan also flushed deferred `COMMIT_PREPARED` entries in each round. Versions do not need that, but a successor can restore
as prepared what its predecessor had resolved. So each read resolves its shards again.

## Measurements

`bench/run marketplace/change_feed` ran the uniform mix with 96 clients for 5 or 6 s, with the servers on three cores of a busy machine.
That gives 6,000 to 13,000 tps, so only the CPU and the lag mean something. The lag is that of a probe row on the slot of the mix.

| Optimized build, first version | Server CPU per transaction in three alternating runs, µs |
|---|---|
| No slot | 187, 189, 188 |
| An unread slot | 201, 212, 255 |
| `pg_recvlogical` on that slot | 217, 242, 229 |

That misses the target of 10% with 15 to 28%. The lag was worse:

| Version | Build | Highest lag in each run, ms |
|---|---|---|
| First | Optimized | 3,269; 1,914; 3,001 |
| First | Development | 4,434 |
| Index scans of 256 keys on the loop instead of one thread handoff per shard, and a flush per 1,024 changes instead of 128 | Development | 1,357 |
| Also no background throttle for the reads | Development | 170; 155 |

The last version took 297 and 274 µs with the stream, against 245 and 259 µs without a slot. Not measured: 100,000 tps, and data beyond memory.

## Wrong guesses

- Keepalives reported the start of the current batch, which is below the commits already sent from it. The simulated subscriber's check
  that LSNs never decrease found that in 9 of 16 runs.
- Net effects in key order break a subscriber's unique indexes: a transaction that clears one row's `is_default` and sets another's can arrive
  in the opposite order. Such updates are now split, at the cost of reading the old row and sending each update of that table twice to the coordinator.
- Not every rewrite is a load. With a deferrable key, the copies are ordinary insertions, and would have been sent as new rows.
- Random faults did not detect the removal of the lease check or of the second resolution. With three workers, replication carries every clock to every
  worker, which hid the removal of `min_clock`. All three now have directed scenarios with seven workers.

## Limits

- Each slot reads the workers by itself, on one coordinator loop.

## Subsets of actions

With `publish = 'insert'`, an update of a primary key arrived as an insertion, and with `'update'` not at all. Version headers link the old
and new key within a shard, but a row that changes its shard is a plain insertion there, so sending updates would have covered only some cases.
Net effects also hide a row that one transaction inserts and deletes, and some rewrites are a truncation plus insertions. Every proper
subset therefore gives 0A000. Supporting one needs a record of each statement's changes.

## Commit order

Hybrid clocks order only transactions that share a row or a session. Time leases ordered the others, but only while a stream ran and no worker had failed.

| Option | Outcome |
|---|---|
| Keep time leases while a slot exists | They end with each failure, and depend on clock rates. Not built. |
| Fetch a timestamp from a quorum before each commit | The round trip is under the row locks, and a coordinator would have to know of the slot in advance. Not built. |
| Announce each commit to all workers | One paused or cut-off worker stops all commits, and a restart forgets the announcement. Not built. |
| **Announce it to all workers and all coordinators, and wait for either** | Chosen. It follows the release of the locks, and any single failure costs at most 20 ms. |

With a worker and a coordinator both unreachable, a commit cannot both finish at once and be sure of its order, because those two can be committing
beyond a partition. At first it finished at once.

| Option | Outcome |
|---|---|
| Wait until the controller declares them dead | Stops all commits while there is no controller, even with equal clocks. Not built. |
| Carry the announcements in lease renewals | Every commit would wait for a lease's duration, and an isolated majority would still miss them. Not built. |
| **Wait until the worker's wall clock, as last measured, has passed the commit** | Chosen. It costs only the skew. |

For a dead worker that remains a primary, that wait ends after 1 s. Nothing tells a stopped shard from one that is cut off with its majority,
and the first must not stop the commits of other shards.

So a skew above 1 s still inverted commits across a partition. Two sides that both commit and cannot communicate can only be ordered by clocks that agreed before.

| Option | Outcome |
|---|---|
| Refuse commits on the side without a majority of the workers | It breaks REP-6, and needs a check before each commit. Not built. |
| Let each announced timestamp advance with the monotonic clock | One wrong clock would shift all timestamps for good, and a primary that has not committed stays unknown. Not built. |
| **All workers follow the highest wall clock, which the controller distributes** | Chosen. It needs no commit, and falls again when that clock is corrected. |
| **Also ignore a worker's own wall clock, and freeze the leading one while a primary does not report** | Added for [a step during the partition](bugs/clock-step-inverts-feed.md). |
| **Advance a hybrid clock that is ahead at half the monotonic rate** | Added for [a corrected clock](bugs/corrected-clock-blocks-commits.md). Unlike the full rate, it returns to the wall clock. |

## DDL within a transaction

The first version inferred a transaction's DDL from the descriptors before and after it. Backfills before a rewrite lost their column, and
old rows were identified by columns that they did not have yet.

| Option | Outcome |
|---|---|
| Keep the chain of replaced relations in the descriptor | Fixes rewrites, but not writes before and after one `ALTER`, or tables that are dropped. Not built. |
| Give the table a new relation at each DDL statement that follows a write | A rename would copy the table. Not built. |
| Mark each version with the definition of its last write | An update, `publish = ''` and a deletion of one row would lose the update or reveal the deletion. Not built. |
| **A definition log, and each row's last value under each definition** | Chosen. Primaries keep every statement's write until the commit anyway. Both go only into the change index, so nothing has to delete them, and without a slot nothing is stored. |

A coordinator cannot know whether a slot will exist at its commit, so it always logs. Increments have no history, and so take an
exclusive lock after DDL in their transaction. Earlier ones enter the history at the row's first write.

Transactions that share a timestamp also share one replay of the log, so their numbers must not interleave.

| Option | Outcome |
|---|---|
| Lock one row at each commit with DDL, so that the timestamps differ | One transaction in doubt would block all DDL. Not built. |
| A transaction id in the log, the write history and the filter | Exact, but changes three formats. Not built. |
| **Start the numbers at a 31-bit hash of the transaction id** | Chosen. If two transactions with `m` and `n` changes commit in the same nanosecond, their ranges overlap with a probability of (`m` + `n`) / 2^31. |

## Partitions

The first version compared the partition trees before and after a transaction, and refused DDL beside writes with 0A000. It still lost
[truncations](bugs/feed-omits-partition-truncation.md). With the definition log, each write is mapped with the tree of its time, and all refusals are gone.

| Question | Option | Outcome |
|---|---|---|
| Which tables did a `TRUNCATE` cover? | Those whose leaves all have new storage numbers | The truncation of an only leaf would also empty the subscriber's parent, which can keep the rows of dropped partitions. Not built. |
| | **A counter in each partition** | Chosen. |
| How are the rows that `ATTACH` copies omitted? | A flag in the descriptor during the copy | Two more catalog writes. Not built. |
| | **A flag in the definition log** | Chosen. |
| When are partitions mapped to names? | All at each definition | Quadratic for a transaction that creates many partitions. Not built. |
| | **At a partition's first change** | Chosen. |

`test_random_feeds.py` compares each transaction's net effect with that of PostgreSQL 15. It avoids two behaviors of PostgreSQL that Tessera does not copy:
a publication with `publish = ''` still decides the name under which another one sends a partition, and a renamed root can keep its old name in the stream.

## Disk space

Slots were invalidated only once a disk was full, when writes already got 53100. They are now invalidated at twice the reserve. A limit on
retained bytes would be more direct, but the store does not know which garbage only a slot retains.

## Clients that confirm one more

npm's `pg-logical-replication` confirms the LSN of every message plus 1. Rows had their transaction's commit LSN, so the first message confirmed
the whole transaction, and a disconnection lost the rest. Giving rows and keepalives an LSN one lower still skipped a commit
exactly 1 ns after a confirmed one, which is common while a hybrid clock is ahead of its wall clock.

Each position now has two LSNs, 2^61 + 2 × timestamp + 1 and the next. The offset tells them from the LSNs that slots and clients have stored
with release 0.4, which keep their meaning. LSNs fit a signed 64-bit integer until 2079. Sending the commits of 2 ns as one transaction would have kept the
scale, but a stored odd LSN would have been ambiguous.

Subscribers compare LSNs with stored ones, so the commits from before an upgrade keep theirs. The first replication command stores one limit in
all slots of 0.4. Below it, the end LSN of a commit that follows another by 1 ns confirms only the earlier one, and the next message confirms both.

`START_REPLICATION` cannot do the same. After commits at `T` and `T` + 1, the value `T` + 2 is the exact LSN of a subscriber that has both, and the LSN plus 1
of a client that has the first. The slot can be behind either. Repeating the second commit would stop PostgreSQL's subscribers, and merging the two would change
LSNs that consumers have stored, so the exact meaning stays.
