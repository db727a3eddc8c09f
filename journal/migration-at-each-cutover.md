# Open transactions migrate at each cutover

**Problem.** A move aborted the open transactions of its shard after 30 s, and a stopping worker after 10 s. Only failbacks
migrated them, and a row lock wait, an escrow increment or a spill blocked that.

Every cutover migrates, with increments and spills. What cannot migrate delays the move, which aborts it after 30 s.

| Obstacle | Options | Choice |
|---|---|---|
| A row lock wait in a running program | Undo the program on the shard and refuse the request; or wait | Wait. 04f9b676 refused it, which [loses its locks and its position in the queue](bugs/row-lock-wait-prevents-failback.md): A locks row 3, B updates rows 1 to 3, and C waits for one of B's rows. C overtook B, which gave 40001 or 40P01 in 4 of 6 moves (`Cutover.KeepsTheOrderOfRowLockWaits`) |
| Escrow increments | Read the committed row from the store after the takeover; or log it | Logged, because the restore cannot suspend. That is valid only while no prepared increment of the row can commit, so the drain waits for those |
| A spill | It is in the log already | Only its levels and resident rows are encoded. An abort after `MIGRATE` drops the spill, so the restore checks that it exists |
| A large transaction in memory | Spill it in the background; or at its next statement | The latter. A rollback or a commit would race with a background eviction. An idle one therefore delays the move |
| A batch that always runs a statement | Wait for a gap; or hold its next request | Held, once nothing else blocks the drain |

The default tests rarely migrate, because that starts after 2 s of failed drains. With `kMinMigratingDrainTimeout` set to 0, about
330 seeds of `model_test` and 56 seeds of each of eight fault workloads found no violation in 04f9b676.
