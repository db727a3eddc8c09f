# Row identity and the reads of SERIALIZABLE

A row's identity was its primary key. PostgreSQL's is the chain of its versions, and tests with two
sessions showed the difference. Except in the last two sections, the options were not benchmarked, but compared by the
work that they add to ordinary statements.

## A waiting statement took a reinserted row for an update

A `DELETE` of expired tokens waited for a transaction that replaced one, and removed the valid token.

| Option | Cost |
|---|---|
| Store a creation timestamp in each row | 8 bytes per row, and a new storage format |
| Walk the versions after the snapshot, looking for a deletion | One read per version on exactly the hot rows; misses a deletion and insertion in one transaction |
| Record every deletion in the key change history | Bulk deletions would overflow it |
| Record an insertion that finds a deletion above the garbage collection horizon | Nothing for other statements |

The last was chosen, and later replaced by the version header. An overflow of the history gives 40001. Reinsertions are more common than key
updates, so an overflow now affects one table of the shard instead of all.

## An own write hid a row of the snapshot

Under `REPEATABLE READ`, a transaction can insert a key that was freed after its snapshot. Its write
replaced the snapshot's row or index entry, so index scans lost one row or returned another twice.
Refusing the insertion with 40001 is simplest, but PostgreSQL accepts it. Comparing every index entry
with its row would tax all index scans. Instead the insertion marks the key, the cursor returns both
rows, and only a transaction with such a mark compares entries. Locks are still by key, so locking
either row gives 40001. PostgreSQL gives that only for the older one.

## Reads under a lock

`SERIALIZABLE` did not record what a lock protected, but `ROLLBACK TO` releases locks. Recording every
locked key would merge the ranges of a bulk insertion into one, and cause false conflicts. So the
rollback reports the rows that it unlocks, and a failed foreign key check repeats its read.

## A wrong step

Counting an increment's bytes with `sizeof(Value)` per column made an update of 480,000 rows exceed the
memory limit that it had met before. Only the values' own allocations are counted.

## Identity in the version header

The history of key changes had 192 KiB on each primary. After an overflow, a spill or a failover, a lock could only answer
"unknown", and four known issues came from the choice between a wrong result and a needless 40001.

| Option | Assessment |
|---|---|
| A larger or replicated history | Still bounded |
| Each version carries the timestamps of its row's creation and last `UPDATE` lock | No walk, but up to 16 bytes per version. The increment merger and the row cache must carry them, and a successor still needs a search |
| Each version has the net effect of its transaction, and a lock reads those above its snapshot | No stored byte for insertions, updates and deletions, because the tag had free bits. Two log bytes for an inserted row |

The last was chosen. The walk needs a filter, because the n-th waiter for a hot row finds n new versions. A timestamp for each relation
would fail on a table with both deletions and a hot row. So each event loop has 8,191 hash buckets (128 KiB) with the last
row end and `UPDATE` lock. Buckets once gave [wrong results](bugs/key-share-returns-part-of-commit.md), but now a collision only causes a walk.
A snapshot from before the primary's start always walks.

Worker CPU time in three alternating runs. The build was the development preset, with one worker and one replica, on a machine with a load of over 100.

| Build | 64 clients on one row, µs per transaction | Insert 100,000 rows, ms | Change their keys, ms |
|---|---|---|---|
| History in memory | 182, 195, 184 | 565, 415, 484 | 1,968, 1,881, 1,866 |
| Headers | 189, 184, 205 | 501, 353, 399 | 1,437, 1,446, 1,361 |
| Headers without the filter | 245, 198, 212 | 524, 427, 504 | 1,399, 1,321, 1,528 |

A row can move several times in one transaction, and other rows can pass through the same keys, as in a swap. So a chain of
successors within one commit is ambiguous, and each move corrects the successor at the row's original key. That key can
be spilled by then, so an `UPDATE` lock of a moved row loads it. The correction is no write of that key: it would make the statement
skip the row that has the key now.

Locks are by key, so the next row at a vacated key once made `SKIP LOCKED` skip the moved row. If others can hold a key whose
bucket shows a row end, the history is now read before the lock. A committed end is final, so that read needs no lock.

A change feed can classify a version by its header alone. A row that changes shards is a marked deletion and an insertion.
Loads have default headers, because no snapshot precedes their relation. Versions of release 0.3 have them too: no snapshot
outlives an upgrade, and a new one waits for the transactions that were prepared before it.

A wrong guess: that PostgreSQL treats every update under `FOR UPDATE` alike. In 3 of 60 random histories it ignored one. In each,
an ordinary update came first, and the row had been locked in another subtransaction than the one that updated it.

## KEY SHARE and subtransactions

The rule behind those histories follows from how PostgreSQL's heap keeps lockers in `xmax`:

- One subtransaction that locks and updates a version leaves its own id, with the stronger of the two modes.
- A stronger lock or an update by another subtransaction makes a MultiXact, in which each member has its own mode.
  It survives the rollback of the later member.
- The new version inherits a single locker as `KEY SHARE`, and a MultiXact of lockers unchanged.
- `KEY SHARE` tests the snapshot's version by a flag that any `FOR UPDATE` member sets (`heap_lock_tuple`), but each later
  version by the mode of its updater alone (`heap_lock_updated_tuple_rec`).

So a header has two bits: an update had the `UPDATE` mode itself, or the preceding version was locked in that mode.

| Option | Assessment |
|---|---|
| Give 40001 whenever savepoints are involved | Fails foreign key checks under `READ COMMITTED` for clients that wrap each statement in a savepoint |
| Derive the lockers from the undo log | Its marks also stand for statements, and it does not tell `FOR NO KEY UPDATE` from an update's own lock |
| Keep the equivalent of `xmax` with each lock holder | Chosen. 24 bytes per holder, no allocation, and no log byte in a commit without savepoints |

The worker takes a lock for explicit unless the same statement writes the row, so plans need no mark.

Another transaction's explicit lock, or its rolled-back update, also makes a MultiXact with an explicit lock. A committed update
does not, because the new version inherits only the locker. The difference matters only under the `UPDATE` lock, when all others have
released theirs, so each release marks the remaining holders. A spilled holder gets the row's hash in a set instead.

## The lock mode of an update

PostgreSQL computes a row, then locks it in the mode that the result needs. An `UPDATE` with a session call computes on
the coordinator, between a request that locks and one that writes.

| Option | Assessment |
|---|---|
| Compute without a lock | Every concurrent update of the row would repeat the statement |
| Always lock weakly, and release that lock to wait for the strong one | A statement that waits for its first row holds the other rows of its batch, which gives new deadlocks |
| Predict the mode, and correct it in the second request | Chosen. A wrong prediction can still cause a needless wait for a `KEY SHARE` holder, or a 40P01 that involves another row of the batch or a spilled lock |

## ctid

`ctid` was first the row's key alone. Programs rely on an update changing it: after waiting for a concurrent update, PostgreSQL's
`DELETE ... WHERE ctid IN (SELECT ctid ... WHERE is_expired LIMIT n)` skips the row. With a stable address, it deleted a row that was no
longer expired, and two sessions could claim one job. All 18 combinations of six such statements and three kinds of keys differed.

Expressions cannot read a row's version, and an uncommitted row has none, so the address now ends with a hash of the row's values. The
ordinary recheck then rejects the changed row. The price is that `ctid` reads every column.
