# The catalog, and the caches in front of it

## Problem

Every statement needs table descriptors, any coordinator can run DDL, and a statement on the hot
path cannot afford a catalog round trip. No coordinator may ever return rows for an old definition.

## Design

The catalog is an ordinary table on shard 0 (database, schema, name, encoded descriptor). DDL changes its row with the
normal planner and executor, and changes the relation's version on its shards in the same
transaction. So DDL gets atomicity, locking, replication and deadlock detection with no code of its
own. Each event loop caches descriptors and plans without leases: a shard rejects a request for
another version, and the coordinator reloads and plans again.

`TRUNCATE` and `create_distributed_table` allocate a new relation id instead of deleting or moving
rows in place. Rollback then has nothing to undo.

## What the shard's check does not cover

The first design relied on that check alone. It has three gaps, found by reasoning about drivers:

1. A statement fails in the binder (a column that is new) and never reaches a shard. On any planning
   error with cached descriptors, they are read again, and planning repeats if they differ. It costs
   one round trip per erroneous statement.
2. Describe and parameter type inference reach no shard. After `DROP TABLE t; CREATE TABLE t` on one
   connection, a new `SELECT * FROM t` on another would be described with the old columns and then
   fail with "cached plan must not change result type", where PostgreSQL succeeds. The options were:
   - Read the catalog in every Parse. Most drivers parse per statement, so all their traffic would
     cross shard 0.
   - Expire entries after a short time. That leaves a window and adds steady load.
   - Hold back RowDescription until Execute. That does not help Describe followed by Flush.
   - Chosen: after commit, DDL tells every coordinator loop to drop the names, and waits up to 1 s.
     It costs nothing between DDL statements. It is not needed for correct rows;
     `DdlTest.StalePlansAreMadeAgainWithoutInvalidations` runs with those messages blocked.
3. A `REPEATABLE READ` snapshot from before `create_distributed_table` would read the new relation as
   empty. The coordinator first handled this by ordering cache loads against the start of the
   snapshot and reading the catalog row at the snapshot when in doubt (commit 47c199d). A creation
   timestamp on each shard does the same in one comparison, so that code was removed. The price is
   40001 for a table that was merely created after the snapshot, which PostgreSQL shows as empty.

Lookups run in a separate read-only transaction, with the session's own DDL as an overlay. Inside the
user's transaction they would see an old catalog under `REPEATABLE READ`, and could put uncommitted
rows into the shared cache.

## Plan cache

The key is the text and the declared parameter types. A statement is admitted the second time that
its hash is seen, so statements with distinct literals evict nothing. Any invalidation clears the
loop's plans, because DDL is rare and a hit then needs one integer comparison.

Coordinator user-mode CPU per `get_order` statement, with pgbench, 64 clients, 2 loops and 96,000
statements a run. The modes alternated, on a machine with a load average near 50 on 32 cores.

| Protocol | Path | Three runs (µs) |
|---|---|---|
| simple, distinct literals | parse and plan each time | 24.1, 23.6, 19.2 |
| extended, unnamed | cache hit | 8.3, 7.1, 4.9 |
| prepared | no lookup | 6.2, 4.8, 4.9 |

In a profile of the whole mix in the extended protocol, 62% of the coordinator's samples were in the
kernel, and no function of ours had more than 1.3%. Replacing literals by parameters before the
lookup could save the simple protocol up to about 15 µs; it has not been tried.

## Long statements

Parsing and planning ran on the event loop, and a Query of many statements never yielded. Now texts
above 16 KiB are compiled on a pool thread, and a Query yields every 64 statements. The worst latency
of `SELECT 1` in two other sessions, three runs each (not alternated, on the same busy machine):

| Statement | Before (ms) | After (ms) |
|---|---|---|
| `INSERT` of 500,000 rows, 11 MB | 1004, 548, 1056 | 199, 258, 288 |
| 300,000 times `SELECT 1;` | 584, 555, 701 | 100, 113, 103 |

The `INSERT` itself went from about 3 s to between 3 and 9 s over later runs, which looked like a cost
of the change. A profile put 64% of the samples on the workers' loops, led by key comparisons and
RocksDB's range tombstone iterators: each run had dropped the previous run's table, and the lookup of
a missing key walked over all tombstones that followed it. With an upper bound on point lookups, the
`INSERT` took 1.8 and 1.7 s. Syntax trees and plans are still freed on the loop, which may be the
remaining stall; that was not measured.

## Names that no shard checks

Schemas, views, index names, types and databases are entries of the same table, so they got locking
and atomicity for free. But no shard sees a view, or the absence of a table earlier in `search_path`,
so the version check cannot catch a stale one. The options:

- Raise the version of a view's tables when it is replaced. A loop can hold the old view and a fresh
  table, and a view can have no table. It also does nothing for `search_path`.
- Store each view on a shard and check it in every execution: one more round trip per statement.
- A lease on the whole cache. Every statement of the main job would then depend on shard 0.
- Chosen: only these entries expire, 1 s after their read began, which is also how long DDL waits for a
  coordinator that does not answer. A statement that used one resolves its names again in each
  execution, from the cache. Statements over plain tables keep the single integer comparison.

The default `search_path` starts with a schema that does not exist, so the absence of a schema must
not expire. The search path and database are hashed into the plan cache's key.

OIDs come from a sequence state row, 32 at a time per loop, with a stride of 4 for derived objects.

## Views and renames

PostgreSQL stores a bound tree with OIDs and column numbers. Ours is SQL text, and editing every
column reference on a rename would have to handle `USING`, `ORDER BY` and output names. Instead a
rename changes only the FROM item: `stores AS shops (id, city)` keeps all old names valid. Each view
records how many columns its tables had, and does not see later ones, which fixes `*` and `NATURAL`.

## ADD COLUMN

Rows store their column count, so old rows are simply short and the descriptor has the missing values.
Increments of an escrow column already took the exclusive lock for a row of another length. All
integer types have one stored form, so widening needs no rewrite: 47 to 84 ms for a million rows with
one check to validate, against 845 to 1,390 ms in PostgreSQL.

Adding a serial column to a million rows took 6.0 s. The guess was reservations, but they are 4,096
values each. The profile was led by the unwinder: every `nextval` threw an exception to suspend its
expression. Taking a reserved value synchronously gave 2.4 to 2.6 s (PostgreSQL: 1.2 to 1.8 s).

## ALTER SEQUENCE

A changed sequence gets a new id and state, so a rollback has nothing to undo. Copying the position is
not enough: other sessions would go on reserving from the old state until the commit, and the new
state would repeat their values. So the old state row is retired inside the transaction. Reservations
wait for its lock, see the mark, and reload the definition. They run in a separate transaction that
deadlock probes do not link to their session, hence a 30 s limit on that wait.

## Deadlocks between DDL and writers

DDL locks a table shard by shard, so a writer that holds shard A and then needs shard B, which DDL
already has, got 40P01. Options that were reasoned about and not built:

- DDL releases its locks and tries again. It starves while any multi-shard writer is in flight.
- Transactions that hold other locks pass DDL. It starves on a table that is always written second.
- Transactions older than a cutoff pass. An old one can arrive during the final round.

Chosen: the deadlock detector already identifies exactly the writers that DDL waits for, also through
other transactions. The first round of locks is tentative, such a writer overtakes it, and a second
round confirms. It costs DDL one round trip and writers nothing. Six sessions of two-shard transfers
run through 30 schema changes without an error (`tests/integration/schema_changes/test_schema_changes.py`).

Distributing an empty table over 2,048 shards takes 16 to 33 ms and needed no work: there is one
request per worker loop, and one log sync covers all shards of a worker.

## Temporary tables

They are ordinary tables in a schema whose name has the coordinator's id and incarnation. Dropping them
when the controller considers that coordinator dead would be unsafe: its session could be alive, and
the name would then resolve to the permanent table that it was hiding. They are dropped only once the
incarnation is superseded or the node is removed.
