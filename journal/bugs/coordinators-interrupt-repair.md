# Two coordinators interrupted each other's repair forever

**Found by:** the simulation `AbandonmentRepair/PartialReplay`, with 3 of 20 other seeds.

**Symptom:** A table whose conversion fails for some rows kept giving 40001. The log had the same failure hundreds of times.

**Cause:** Each method of the repair is a transaction. When one failed, the other coordinator got the table's lock. The first then had a lock timeout, and later started again
with the first method. Neither reached the method that saves the failing rows.

**Fix:** After a lock timeout, a coordinator continues with the interrupted method, and with the violations that it has found.

**Cost:** None.

**Tests:** That simulation, with the seeds 6, 7 and 17 in `ScenarioCluster`. Its default seed does not show the bug.
