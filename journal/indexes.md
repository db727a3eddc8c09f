# Indexes

## Problem

A table has one distribution column, but applications need other unique keys, such as an order id,
and lookups that do not visit all 2,048 shards. Indexes must survive failovers and shard moves without
a second replication mechanism.

## Entries are rows

An index is a relation of its own on its table's shards. Locks, MVCC, savepoints, replication, moves
and `SERIALIZABLE` read ranges therefore needed no index code. A unique entry's key is just the
values, so the lock on that key gives PostgreSQL's unique waits.

| Entry | Shard | Key | Value |
|---|---|---|---|
| Local | The row's | `0`, values, and the row's key unless unique | The row's key |
| Global | Hash of the values | `1`, values, and the row's shard and key unless unique | The row's shard |

A global index has both kinds. Global entries only select shards, and the worker then runs the same
plan as for a local index, so locks, `READ COMMITTED` re-evaluation, ranges and ordering have one
implementation. The price is a second entry for each row. Rejected on paper:

- **Global entries that point to the row.** After a lock wait, the row may have another key, and
  every write operator would need a second input.
- **Range-partitioned global entries.** They serve ranges too, but shards cannot split, and a sequence
  would send all inserts to one shard.
- **Checking uniqueness on every shard.** Each insert would involve all workers.

Workers cannot write to other shards, so they return changed keys with their results, and the
coordinator writes them. It does so one index at a time: two transactions that insert equal rows
would otherwise each get one key and deadlock, where PostgreSQL gives 23505.

A lookup by one unique key skips the cluster-wide snapshot round and reads the entry and the row in
two requests. If the entry exists but the row does not, the row has moved in between, and the lookup
repeats with one snapshot.

## Local against global

`bench/run sql/indexes --rows 2000000`, one client, medians of 3. Tessera had 3 workers of 2 threads, 3
replicas, 2,048 shards and 512 MiB of cache each. PostgreSQL 15 ran on the same machine, which other
work loaded heavily (load average above 100), so only large ratios mean anything. Each non-unique value
has 5 rows. Builds include the time until the shards have applied the commit.

| | No index | Local | Global | Global unique | PostgreSQL |
|---|---|---|---|---|---|
| Build (s) | | 1.5 | 7.9 | 6.6 | 0.7 to 0.9 |
| Lookup right after the build (ms) | | 72 | 9.8 | 0.60 | 0.04 to 0.05 |
| Lookup some seconds later, single runs (ms) | | 4 to 9 | 4 to 5 | 0.31 | |
| Inserts a second | 470 | 262 | 293 | 247 | 390 |
| Ranges of 1% of the rows a second | | 39 | | | 34 |
| Ranges of all rows a second | | 2.6 | | | 8.9 |
| Joins of 1,000 keys a second | | 9 | | | 123 |

With 5 million rows, in single runs, a local build took 4.6 s and a global unique one 23 s, where
PostgreSQL took 1.6 s. A lookup by the distribution column took 0.21 ms.

A non-unique global index gains less than expected. It reads no data on other shards, but its
snapshot round still checks the lease of each one. It helps when the index is not cached, builds five
times slower and makes writes multi-shard, so non-unique indexes are local by default. The insert rates
are too noisy to show the extra round trip.

## Ordered scans

Storage iterates forwards only. A backward scan asks for the start of a range's last keys and reverses
that window, which avoids a second copy of the merge of write buffers, row cache and RocksDB.
`ORDER BY ... DESC LIMIT 10` over all shards first took 63 ms, because each shard returned ten rows.
A worker now bounds each shard's range by the best ten keys so far: 6 ms.

## Concurrent builds

The first design took a short exclusive lock to change the table's version. It deadlocks with writers
of several shards, which lock them in any order. Instead, shards accept two consecutive versions, and
the index goes through *delete only*, *building* and *valid*, with a wait for older writers after each
step. The backfill share-locks 4,096 rows in each transaction and never waits while it holds a lock,
so it cannot make a writer the victim of a deadlock.

## Tests and defects

- The simulation runs inserts, key changes and relocations under crashes, partitions and moves, and
  compares entries with rows. 600 seeds found no defect; they ran before deferrable constraints and
  early lock release existed.
- Generated statements, compared with PostgreSQL, showed that upserts often move a row to another
  shard. That had been refused, and is now implemented.
- The first `DELETE` hook skipped the changes that foreign keys need. Their tests caught it.
- The backfill's snapshot round covered no shard, so it reused the session's last timestamp. A batch
  that got 40001 from a moved row failed the same way in each retry, until 72000 ended the build. The
  simulation missed it; `test_indexes.py` found it.
- Removing the wait for prepared writers in `fix_snapshot` fails only one simulation seed in about 500,
  too few for the default run, so that mutation is not in `mutations.toml`.
- `WITH TIES` was added after the per-shard limit and lost tied rows. It was found by reading the
  planner; no test combined the two.

## Next

- Builds now [take no row locks](staged-rewrites.md#the-second-design-loads-without-locks), but still apply their entries through the log and the memtable. Ingesting sorted files would avoid
  both, and most of the compaction that follows.
- A snapshot round whose cost does not grow with the shard count would bring non-unique global
  lookups close to unique ones.
- Without statistics, the planner cannot tell a selective range from a wide one.
- Index-only scans, for `INCLUDE` and for counts.
