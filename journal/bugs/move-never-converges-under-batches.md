# A move never converged under batched writes

**Found by:** an independent model run that tested replication.

**Symptom:** At 8,000 writes/s in statements of 500 rows, with `--memory-mib 256` and a slow copy, the target copied the shard again and again.

**Cause:** The primary kept the entries after the copy only in memory, and dropped them at twice their budget. A delay of 500 ms
for each transaction does not slow clients that send two large ones per second. A returning member slows no writer at all.
Entries that only a dead member lacked counted toward the same budget.

**Fix:** Entries beyond half of the budget go to a temporary file with checksums (`LogSpill`), from which the primary sends them.
Over the budget, the entries that no receiver of a copy needs are dropped first.

**Cost:** Disk space for the writes during a copy. A target that applies entries more slowly than such clients write them still does not catch up.

**Tests:** `test_move_never_converges_under_batches` in tests/integration/moves/test_move_completion.py, `Move.SpillsTheBacklogOfWritersThatCannotBeSlowed` and
`Move.DropsTheEntriesForADeadMemberBeforeThoseForItsTarget`.
