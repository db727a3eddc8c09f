# Reads of all shards

**Problem.** A lookup through a local index visited 2,048 shards, and took about 7 ms of CPU on the workers and 0.8 ms on the
coordinator. The profile was flat: each shard cost a few cache misses for its lease, its relation's version, its lock table and its
page of the row cache, and a submessage in the request. An empty table cost half as much as one with a million rows.

The roofline is two messages to each worker loop and one search of an ordered structure on each.

## Options

| Option | Result |
|---|---|
| Fewer shards for small tables, like Citus's `shard_count` | Not built. It gives up colocation, and does not help a large table. |
| A Bloom filter for each shard | Not built. It still touches each shard, and serves neither ranges nor `ORDER BY ... LIMIT`. |
| One ordered set of key prefixes for each loop | Rejected on paper. A truncated key cannot be removed on deletion, so a queue's set would only grow. |
| One ordered set of whole keys for each loop (`KeyDirectory`) | Built. It takes about 60 bytes for each key. |
| One lease, one version and one counter of undecided transactions for each loop | Built (`SharedLease`, `PrimaryTable`). |
| Parallel arrays instead of a submessage for each shard | Built. |
| A short integer range as a list of values | Built. |
| No snapshot round: guess a timestamp, and repeat if a shard has a newer commit | Not built. Under writes the guess often fails, and results must be withheld until all loops agree. |

The directory has no versions. A deletion removes the key and records its timestamp for the shard, and an older snapshot visits that
shard. It is built inside the reads that find nothing, 128 keys for every 8 of them, so a full scan never creates one.

## Measurements

All were made on a machine with a load of 50 or more, so they include the cost of wake-ups. The table has a million rows, and the
figures are the CPU milliseconds of workers and coordinators for one statement. The changes were not measured separately.

| Cluster | Statement | Before | After |
|---|---|---|---|
| 4 workers with 2 loops, single runs | Lookup by an indexed column | 7.4, 7.7 | 1.0, 1.0 (1.5 while the directory is built) |
| | Range of 100 ids | 7.9 | 1.5 |
| | `ORDER BY id LIMIT 10` | 8.3 | 1.6 |
| | `count(*)` of 100 rows | 4.4 | 0.9 |
| 40 workers with 1 loop, alternating | Lookup by an indexed column | 8.0, 9.7, 10.7 | 1.8, 2.0, 1.6 |
| | Range of 100 ids | 8.9, 10.0, 10.3 | 2.0, 2.0, 1.9 |

After a restart and many updates, with a cold row cache, the range took 2.5 to 5.6 ms, against 17 to 47 ms before.

## Work for each loop

The lookup still cost 200 ns for each shard. The coordinator grouped 2,048 shards by their primaries, and each worker loop built a target for each of
its shards, and read the clock twice for it.

| Option | Result |
|---|---|
| A request names a hash of the loop's shards and epochs | Not built. It saves 12 bytes for each shard, but a mismatch needs a second protocol. |
| The coordinator copies each loop's lists from a cache, and the worker compares them as a whole | Built. The protocol is unchanged. |
| A worker creates a shard's target at its first use | Built, for requests that name all primaries of the loop. |
| `SERIALIZABLE` records a search of the key directory as one range on all shards | Built. A transaction that then writes still validates on every shard. |

With `-O2` builds, 4 worker loops and 32 clients on a loaded machine, a lookup of one row took 113 µs of CPU time on the coordinator and 331 µs on
the workers before, and 30 to 52 and 67 to 149 µs after. PostgreSQL took 30 µs. Under `SERIALIZABLE`, ten rows took 490 µs instead of 7,260
(release build). The two sides changed independently, so each figure is the gain of its own change.

Combining the rows of up to 16 shards into one batch of the scan was tried for short ranges, and removed. Two alternating runs gave 336 and 356 µs on the
workers, against 366 and 354. The time is in the cache misses of each row's page.

## Waits

In sysbench's `oltp_read_write`, a range then took 11 ms and a point read 1.5 ms. The snapshot round waited for every prepared
transaction of the table on 100 shards, and the read did so again. The clocks of all shards cover every commit timestamp, so a round
that reaches nearly all loops anyway now asks all shards and waits for nothing. The read waits only for its own keys, until it has run for 20 ms.

The guess that these waits were most of the 11 ms was wrong. Three alternating runs gave 749, 888 and 1,066 transactions per second,
against 827, 673 and 743, and a range still took 10 ms. The four worker loops were 75% busy, mostly with cache misses for each of the
100 rows, which are on 100 shards. PostgreSQL reads them from a few pages, and ran five times as fast. Prefetching the pages of a request's
shards together has not been tried.

## Writes

An `UPDATE` by an indexed column made all 2,048 shards participants. It now first reads which shards have a match, and takes 1.6 to 1.8 ms of CPU.

## Pipelines

Each statement of a pipeline waited for its own round trip. Sending all at once changes the order of their locks, and lets a later read
miss a commit that an earlier one saw. So a group of writes never waits for a lock, and is undone and repeated one statement at a time
after anything unusual, and a group of reads shares one snapshot. Merging the statements into one plan was rejected, because only
`INSERT` has such a form.

With one client on loopback, three alternating runs gave these milliseconds for a pipeline of 20 statements, with its commit:

| Statement | Before | After |
|---|---|---|
| `INSERT` | 8.5, 11.6, 11.6 | 5.1, 7.1, 5.7 |
| `UPDATE` by key | 8.5, 8.9, 8.8 | 4.2, 6.1, 6.9 |
| `SELECT` by key | 1.4, 1.8, 2.3 | 0.6, 0.9, 1.6 |

## The TPC-C-like workload

Its profile has no peak. Each of its statements is one round trip, and took 0.6 ms on the loaded machine, except for a join on one shard,
which took 1.6 ms because of a snapshot round. That shard now takes the snapshot itself.

One run of 4 s each, with the servers on 12 cores of the loaded machine and a binary without link-time optimization, missed every target.
The order-entry tables had a fifth of their default size.

| Workload, transactions per second | Tessera | PostgreSQL | Citus | Target |
|---|---|---|---|---|
| TPC-C-like | 1,902 | 3,166 | 806 | 1.5 times PostgreSQL |
| `oltp_point_select` | 124,593 | 159,560 | 18,218 | 8 times Citus |
| `oltp_write_only` | 5,550 | 8,495 | 1,660 | 1.5 times PostgreSQL |
| `oltp_read_write` | 725 | 3,358 | 101 | 10 times Citus |

## Two wrong answers

A full join ran on the shards of its left scan, and the planner knew only that equalities omit shards. With a short range on the left, it lost the
right rows of all other shards. The planner now asks `can_omit_shards`.

"Every commit timestamp comes from a clock" was false after a failover. A conditional vote returns its predecessor's commit timestamp, which no log has
yet, so a chain of 15 successors committed 15 ticks above the last logged timestamp. With wall clocks that had stepped back, a snapshot missed the last of them. The
vote now waits until the lease's ceiling covers that timestamp, which normally holds already.
