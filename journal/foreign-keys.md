# Foreign keys and row lock modes

## Problem

A key must hold between tables on any shards, at every isolation level, without a round trip for
each row, and without slowing tables that have none.

## Row locks

The lock had one mode for all holders. `FOR KEY SHARE` must coexist with a writer, so each holder
now has a set of modes. The five row modes, escrow included, have the conflicts of five of
PostgreSQL's eight table modes, so one conflict table serves rows, tables and advisory locks.

Code had assumed that a row's buffered writes belong to whoever holds its lock. Six places needed
`is_writer`; a `KEY SHARE` holder would otherwise have read, logged and discarded another
transaction's write.

An update could take `UPDATE` whenever it assigns a key column. Django's `save()` assigns every
column, so that would block child inserts which PostgreSQL allows. The update takes `NO KEY UPDATE`
and upgrades if a key value differs. The price is a rare extra deadlock: a `KEY SHARE` holder that
then updates the row while the upgrade waits.

## Finding the changed values

| Option | Why not, or why |
|---|---|
| Add hidden `RETURNING` columns in the planner | `RETURNING` has no old row, and `ON CONFLICT`, relocation and `WITH` would each need a case |
| Check on the worker | Only colocated keys, and a second implementation |
| A trailer in each result batch (chosen) | Three calls in the write operators cover every statement |

The referenced table stores a copy of each incoming key. With only the names of the referencing
tables, a stale cached descriptor of the child could hide a new key, and no shard would notice,
because no statement would be sent to the child.

Checks are by value, not by row. A deferred check passes if no row has the value any more, which
needs no record of row versions.

## Passing the values

200,000 distinct keys, 2,048 shards on 3 workers, one shared and loaded machine. The best time of
each is given, because the noise was large.

| Form | Insert with check | Cascading delete |
|---|---|---|
| No key | 99 ms | |
| `VALUES` of 4,096 parameters, joined | 1,573 ms | 2,919 ms |
| `= ANY($1)` with 65,536 values | 498 ms | 472 ms |
| PostgreSQL 15 | 1,608 ms | 1,030 ms |

The join reads each row twice, once to find it and once to lock it, and every batch pays for three
rounds over 2,048 shards. The two changes were made together. `ANY` does not tell which value is
missing, so a short count repeats the batch as a join with `unnest`; keys of several columns always
use that join.

A locking join sent one request for each run of rows on one shard, to keep the order of locks. It
now does so only with `ORDER BY` or `LIMIT`.

## Traps

- `UPDATE parents SET id = id - 1` with a cascade in several batches moves some children twice,
  unless each key is freed before it is taken. The updates are sorted along those chains.
- Under `REPEATABLE READ`, looking for leftover children after the action is wrong for the same
  statement: children legitimately have old values again. The rows are locked and counted at both
  snapshots before the action instead.
- A stale plan in a check must not reach the session, which would run the client's statement again.

## Row order

PostgreSQL runs every key for one deleted row before the next row, so a cascade can remove a row that
another key's check would find, or not. Row by row would cost a round trip each. The order matters only for a
check and a cascade from the same referencing table, and only while the check finds a row, so the
sorted values are halved until it finds none or one value is left.

A deferred check by value also found the rows that a `NOT VALID` key exempts. Comparing counts with
the committed rows would accept an orphan that replaces an exempt one. A locking read with the view of
the transaction's first command skips exactly the rows that it has written, so the two counts are compared.
