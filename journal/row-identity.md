# Row identity and the reads of SERIALIZABLE

A row's identity was its primary key. PostgreSQL's is the chain of its versions, and tests with two
sessions showed the difference. None of the options below was benchmarked; they were compared by the
work that they add to ordinary statements.

## A waiting statement took a reinserted row for an update

A `DELETE` of expired tokens waited for a transaction that replaced one, and removed the valid token.

| Option | Cost |
|---|---|
| Store a creation timestamp in each row | 8 bytes per row, and a new storage format |
| Walk the versions after the snapshot, looking for a deletion | One read per version on exactly the hot rows; misses a deletion and insertion in one transaction |
| Record every deletion in the key change history | Bulk deletions would overflow it |
| Record an insertion that finds a deletion above the garbage collection horizon | Nothing for other statements |

The last was chosen. An overflow of the history gives 40001. Reinsertions are more common than key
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
