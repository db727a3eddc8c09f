# A session's many small objects were outside the budget

**Found by:** independent model runs that tested limits, and assumptions and design.

**Symptom:** Open cursors, `PREPARE` in a loop, the plans of a block, and errors in nested handlers took a coordinator with a budget of 512 MiB
past 1 GiB. So did the arguments of `RAISE` and the types of a record variable.

**Cause:** Each holder had a charge of its own or none, and a charge ignores its first 256 KiB, or 4 MiB for a plan.

**Fix:** Each session has one `MemoryAccount`, which adds these objects up and charges what exceeds 8 MiB. A suspended query counts as 256 KiB, which
also bounds its uncharged batches on the workers. A cursor frees its buffers between
two `FETCH` commands. The context of an error omits the statements once it has 1 MiB. Charging every result of a computation was rejected: cached
plans would stay charged to the session that compiled them, and could fill a small share for good.

**Cost:** One allocation for each session, named statement and named portal. A session beyond the limit gets 53200.

**Tests:** `test_accumulated_objects_are_charged`, `test_named_portals_are_charged`.
