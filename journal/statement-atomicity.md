# Statement atomicity and final commits

## The problem

Release 0.1 repeated a statement after a stale plan if no shard had *responded* to one of its writes.
It argued that DDL locks all shards before it commits on any, so that no shard could have accepted
the version. Online index changes broke that: two versions are valid at once, and an index can vanish
halfway through a scan. A delayed transfer of 30 beside `CREATE INDEX CONCURRENTLY` left balances of
160 and 70. The repetition could also leave the home shard out of the commit.

The last statement of an implicit transaction committed on its shard before the deferred checks had
run. The client got 40001 for a committed transaction, and each retry applied it again.

## Options for the repetition

| Option | Assessment |
|---|---|
| Never repeat; report 40001 | Safe, but each statement that waits for `ALTER TABLE` fails, unlike in PostgreSQL. Not built. |
| Also count outstanding requests | Still an argument about what shards can have done, and wrong for an index dropped during a scan. Not built. |
| A savepoint for every statement | Allocates an undo log for every single-row write. Not built. |
| A savepoint unless the statement is one request to one shard | Chosen. The undo is always sent and acknowledged, so it also detects a shard that has aborted. |

The undo adds one round trip to a repetition. The cost of marks for multi-shard writes was not
measured.

## Deadlocks of equally ordered writes

A statement sends its rows to all shards at once, so it has no lock order. Always sending them in
order would cost a round trip for each row. Instead, the victim is undone and runs again.

A fixed number of attempts cannot separate these cycles from real ones, because a statement can lose
once to each older competitor. The id of the blocked wait can: it survives an undo only if the lock
belongs to an earlier statement.

The first version did only that. Two additions followed:

- The victim could be a transaction of single-row updates, which cannot be repeated. A multi-shard
  `INSERT` is now the preferred victim once. It would starve if it lost every time, so its repetition
  locks in row order and has the ordinary rank.
- `UPDATE ... RETURNING` had sent rows before the deadlock. Waiting for each worker's first response
  failed in the simulation. Withholding up to 1 MiB until the request completes passes.

Eight sessions wrote the same eight rows for 1.5 s, in one run each on a busy machine. Every row's
counter equalled the number of commits.

| Statements | Commits | 40P01 |
|---|---|---|
| Upsert with `RETURNING` | 626 | 0 |
| Upsert, beside single-row updates in its order | 490 | 0 |
| Upsert through a global unique index | 612 | 0 |
| `UPDATE` of all rows with `RETURNING` | 598 | 0 |
| Upsert through a global unique index, beside single-row updates | 152 | 28 |
| `UPDATE ... WHERE id IN`, beside single-row updates | 255 | 42 |

The last two have no ordered form to fall back to.

## ON COMMIT actions

They ran in a second transaction, which a timeout could cancel and which took the session's reserved
id. They are now the last work of the transaction itself. A transaction without an id has written
nothing and skips them, so a read still does not take the reserved id.

## Lookups of unassigned ids

A lookup fences an id that its home shard does not know, which makes `aborted` final. Only the
coordinator that owns an id's block knows whether it has been assigned, so a lookup now asks the live
coordinators first. An id in a block that nobody owns yet is still fenced. That can cause one 40001,
but no wrong result.

## A wrong guess

A plan whose broadcast exceeds 1 MiB switches to a fallback plan, which seemed to repeat a
data-modifying `WITH` query. Six such statements each had their effect once in release 0.1, because
broadcasts are evaluated before all other subqueries. A planner restriction against it was removed
again, and a test now covers that order.
