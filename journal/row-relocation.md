# Updating the distribution column

## Problem

The worker that evaluates an `UPDATE` cannot write to another shard, and an ORM that assigns every
column must not pay for moves that do not happen.

## Decision

The worker locks, evaluates and checks the row as usual. If the new value hashes elsewhere, it only
deletes the row. It returns the new rows with their old shard, and the coordinator inserts those that
have left, under the same command id, so no cursor of the statement sees them again. Two-phase commit
makes the move atomic.

Rejected on paper:

- **Always delete and insert.** Simpler, but a waiter would fail even if the value was unchanged.
- **Let a waiter follow the row to its new shard.** A worker would have to hand a half-finished
  statement back to the coordinator. PostgreSQL's partitions give 40001 here too.
- **Mark the shard's key change history incomplete.** One flag, but every waiter on that shard would
  get 40001. A reserved successor key fails only those that wait for the moved row.

Cost: an `UPDATE` that assigns the distribution column anything but itself commits in a request of its
own, even if no row moves.
