# Rows by listed keys

## Problem

A read of many shards opened a cursor on each shard that had a key. With 2,048 shards, nearly every row is on another one, so a row cost
4 to 9 µs against PostgreSQL's 0.2 to 0.5. With 300,000 orders, the latest 20 took 9 to 26 times PostgreSQL's CPU time, a page with a 6% filter
55 times, and a range of 100 keys 3 to 7 times (release build).

The profile was flat. Each row paid for two cursors, their allocations and coroutine frames, and two chains of about eight dependent cache misses:
the shard's map, the relation's page index, the page, its hash bucket and the record. The roofline is the instructions of two hash lookups, about 0.3 µs.

## Options

| Option | Result |
|---|---|
| Prefetch the next shards' pages, and keep the cursors | Not built. It hides the misses, but not the allocations or the backward seeks. |
| Make the key directory a versioned index, with timestamps and row keys | Not built. It saves one lookup, but stale keys and pending versions would become wrong answers. |
| The directory lists keys, which the scan looks up at its snapshot (`ListedKeys`) | Built. The directory still needs to be only a superset. |
| Run 32 lookups step by step, so that their misses overlap (`RowCache::find_rows`) | Built. |

Key lists and integer ranges of up to 256 values give their keys without a directory. A cursor on one shard reads its single keys in the same groups.

An ordered scan searches again after each page of keys. A shard that has since deleted a key gets a cursor from that position on. After two
lookups for each shard have missed the row cache, all shards get cursors, because those read consecutive keys from RocksDB.
An unordered scan sorts its keys by shard, because a [continued read](partial-reads.md) needs the same order from any primary.

A shard with an undecided transaction used to get a cursor in every search. It now gets one only if that transaction has written in the ranges.
The directory stores keys of up to 24 bytes inline, so an entry of an integer index takes 60 bytes instead of 94.

## Measurements

CPU microseconds of all workers and the coordinator for one statement: three alternating runs of 2 s, with 16 clients, `-O2` builds and four worker loops.
The four cores were shared, at a load average of 160 to 200, and the times include the idle work of the nodes.

| Statement | Source of the keys | Before | After |
|---|---|---|---|
| Latest 20 | Directory, ordered | 538, 685, 682 | 241, 323, 396 |
| With a 6% filter | | 17,037, 11,243, 11,662 | 2,096, 1,638, 1,677 |
| With `OFFSET 500` | | 7,175, 5,345, 5,668 | 3,044, 2,355, 1,937 |
| Page of 5,000 rows | | 42,875, 50,714, 48,835 | 16,529, 12,510, 11,471 |
| Totals of an index range | Directory, unordered | 11,148, 12,443, 13,482 | 6,110, 4,729, 5,318 |
| Index lookup of 10 rows | | 372, 238, 394 | 277, 229, 276 |
| Index lookup of one row | | 268, 195, 207 | 326, 159, 191 |
| Join with 6,000 rows by an index | | 83,333, 60,779, 51,429 | 76,200, 51,163, 71,250 |
| Range of 100 keys | The range's values | 881, 675, 614 | 418, 310, 372 |
| List of 100 keys | The list | 1,313, 1,128, 1,133 | 933, 727, 827 |

Each group of rows shows the gain of its source of keys together with the overlapped lookups, which were not measured alone. Neither were the
inline keys or the rule for undecided transactions. The lookup of one row is the fixed cost of four requests, and has not changed.
The join took 23,750 against 108,333 in an earlier run. It had no directory in these runs (see below).

## Mistakes

The first version also listed keys for the probe of an `UPDATE`, which reads one row of each shard. That limit then applied to a cursor of several
shards, so the probe named shards twice, and the generated statements got 40001. A scan with that limit now opens a cursor on each shard with a key.

## Directories for lookups of many keys

A join or an `IN` list of eight keys or more passes each shard's index with one cursor, which always finds some key. So these reads never paid for a
directory, and kept visiting all shards. An index cursor that returns at most eight rows now counts like an empty read.
With one `-O2` build, before and after other lookups had built the directories, the join above took 87 and 95 ms against 11 and 10, and a
list of 20 values with 200 rows 6.1 and 4.2 ms against 1.1 and 1.3.

## Cursors of one shard

The same benchmark on undistributed tables showed that `FETCH 100` from an ordered cursor sorted the whole table: 298 ms of CPU time against 0.11 ms.
Only cursors of several shards had been planned for their first rows. All now are. With the `-O2` builds, in single runs, that
took the statement from 370 to 6.7 ms; the worker still produces two batches ahead. The grouped lookups took a page of 5,000 rows on one shard
from 2,360 to 1,370 µs, and `OFFSET 500` from 370 to 224.

## Not improved

An insert of 100 rows takes 5.5 times PostgreSQL's CPU time on a distributed table, and twice on an undistributed one. Its profile has no function
above 2%: each row is a participant with its own vote, log entries and acknowledgements on three replicas. Only one vote for each loop would change that.
