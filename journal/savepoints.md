# Savepoints

## Problem

An error aborted the transaction on the coordinator, and a failing shard discarded its part by
itself. Django's nested `atomic` and JDBC's autosave need to continue after an error, and send a
`SAVEPOINT` and a `RELEASE` around single statements. Transactions without savepoints must not pay.

## Options

None of the rejected options was built; they were compared on paper.

- **Broadcast `SAVEPOINT` to the participants.** One round trip per savepoint, and shards that join
  later need the stack anyway.
- **Attach the rollback to the next request of each shard.** No extra message, but the locks of a
  failed statement would stay until then. PostgreSQL releases them at the error, and a deadlock
  victim has to.
- **A new one-way message.** It can be lost with a connection, and then a commit would include half
  of a failed statement. It needs its own acknowledgement and loss detection.
- **An `ExecuteRequest` without a program (chosen).** It counts as a locking request, so the
  existing request count proves that the primary has seen every earlier request and still has the
  transaction. An error sends it without waiting; `ROLLBACK TO` waits for the answer.

## Details that mattered

- A savepoint's id is the next command id. Writes and escrow increments already carry command ids,
  so the undo log only lists the rows to visit. Scanning all locked rows instead would make an
  import that rolls back once per bad row quadratic.
- Locks are listed in order of acquisition, so a mark is a length. Only upgrades (escrow or shared to
  exclusive) need records.
- Escrow bounds already covered every total that a transaction has had, so returning to an earlier
  total cannot violate a constraint.
- Pending key changes store a net effect, which cannot be undone. A copy per savepoint is quadratic
  in memory, so the operations are listed and replayed when a rollback removes one.
- A failed first statement can assign the transaction id without reaching the home shard. The
  rollback then introduces the transaction there.

## Cost without savepoints

Callgrind counted the instructions of 3,000 simulated transactions of four point statements each,
with the coordinator, the workers and the simulator in one process: 608.1 million before savepoints,
`ON CONFLICT`, sequences and row relocation, and 608.8 million with them (+0.1%).
