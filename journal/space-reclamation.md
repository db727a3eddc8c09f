# Reclaiming space, and a full disk

## The problem

RocksDB compacts when a level exceeds its size. A row's tombstone is an ordinary 40-byte entry to it, so an
emptied table kept its 140 MB until other writes pushed the tombstones down. Three things held the space: the
tombstones sat in a write buffer that never filled, the horizon of the compaction filter advanced only
with a flush, and nothing started a compaction. A full disk ended the worker.

## Finding garbage

| Option | Assessment |
|---|---|
| Periodic compaction of every file | Rewrites 675 GB per period, whatever has changed |
| Count tombstones per file, as `CompactOnDeletionCollector` does | Misses an `UPDATE` of all rows, and cannot tell 100 deleted rows of 1 MB from 100 small ones |
| Count the shadowed versions within a file | Misses old versions in another level |
| Sample keys, and look up their older versions (chosen) | One mechanism for all three, and for dropped ranges. About 32 reads per file, once |

A file moves one level down if the estimate is a fifth of the bytes that this reads. So the extra work is at most
five bytes per byte of garbage and level, which is less than the ordinary compactions spend on it. Under the main
job the rule does not fire: a file must be 30 s old, level 0 is younger than that, and a file of a deeper level
overlaps ten times its size, of which it shadows a twentieth at most.

`CompactRange` would have rewritten all levels below a wide file of level 0, so the compactor uses `CompactFiles`.
A tombstone can outlive its rewrite when its older version is in the next file, so a file of the last level
is rewritten at most twice in a row. Files of release 0.1 have no sample, and need `VACUUM FULL` or a compaction.

The horizon is made durable by a batch of its own, which needs no flush because it is the maximum of all records.

## The cost of tombstones

A tombstone must outlive the older versions of its row, so the filter did one seek through the whole store for each, in each
compaction. That took 65% of the reclaiming thread. `bench/run maintenance/bulk_costs` deletes half of the orders, which have one index.
These are single runs on a loaded machine, in CPU seconds of all nodes.

| Variant | `VACUUM`, 2 million rows | `DELETE` and its reclamation, 6 million |
|---|---|---|
| A seek for each tombstone | 80 | 729 |
| Adjacent tombstones share a scan, and after 128 with older versions only one in 64 is tested | 24 | 269 |
| And the scan omits the compaction's inputs (chosen) | 16 | Not run |
| PostgreSQL 15, one copy | 2 | 13 |

Keeping a tombstone is always correct, which permits the sampling. Omitting the inputs is correct because the same compaction removes
the older versions in them. It saves the second rewrite of the last level. Distant tombstones still use seeks, which have bloom filters.

After deleting 7.5 of 15 million rows, the files fell to 58% of their size within 180 s, for 504 CPU seconds including the merge of the
spill. That was one run on 4 cores shared with tests. The targets of 100 CPU seconds and 2 minutes are **missed**.

## The wait of `VACUUM`

The horizon trails the snapshot reports by 12 s, because a report can be 10 s old. `VACUUM` waited for that, and up to 16 s after a
node had failed. A shorter delay for everything would shorten the pause that a coordinator's snapshots survive. Instead the controller
also publishes a horizon that trails by the actual age of the oldest report plus 3 s, and only `VACUUM` applies it. It gives up after
7 s, and leaves the remainder to the automatic reclamation.

## A full disk

The first design had a second threshold at which a follower refuses entries. It deadlocks: with two such
followers, the `DELETE` that would free them cannot commit. Now followers always accept, and the primary refuses
new values when it, or a majority, is below the reserve. A lone full follower can therefore reach `ENOSPC`.
Its threads then wait and retry, which the rest of the system already handles as a hung disk.

RocksDB cannot repeat a failed append, and 7.8 fails an assertion after one. The file wrapper calls `fallocate`
first when space is low, and waits there. A failed sync still ends the process.

A full primary is replaced by a failover, not a handover, because it may be unable to write. The controller waits
2 s, since workers that share a disk report it at different times.

A reserve of a tenth of the disk was rejected: it would refuse writes on a laptop with 20 GB free. A ballast file
came [later](bugs/disk-without-space-frees-nothing.md).
