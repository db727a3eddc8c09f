# Moves that abort no transaction

**Problem.** A move aborted the open transactions of its shard after 30 s, and a stopping worker after 10 s. Only failbacks
migrated them, and a row lock wait, an escrow increment or a spill blocked that.

Every cutover now migrates, and the abort is deleted. What cannot migrate delays the move instead, so each remaining limit is a
matter of progress, not of correctness.

| Obstacle | Options | Choice |
|---|---|---|
| A row lock wait in a running program | Undo the statement on the coordinator; or refuse the request on the shard | The refusal. The coordinator cannot undo a request without a mark, nor one whose functions had effects. Marking every request would cost each checkout an undo log |
| Escrow increments | Read the committed row from the store after the takeover; or log it | Logged, because the restore cannot suspend. That is valid only while no prepared increment of the row can commit, so the drain waits for those |
| A spill | It is in the log already | Only its levels and resident rows are encoded. An abort after `MIGRATE` drops the spill, so the restore checks that it exists |
| A large transaction in memory | Spill it in the background; or at its next statement | The latter. A rollback or a commit would race with a background eviction. An idle one therefore blocks the move |
| A batch that always runs a statement | Wait for a gap; or hold its next request | Held, once nothing else blocks the drain |

A mark serves the undo only if no earlier request was running and no program with the same or a later command id has run on the
shard. Otherwise the undo could release the locks of a pipelined request, or remove a write of a nested statement.

The default tests rarely migrate, because that starts after 2 s of failed drains. With `kMinMigratingDrainTimeout` set to 0, about
330 seeds of `model_test` and 56 seeds of each of eight fault workloads found no violation.
