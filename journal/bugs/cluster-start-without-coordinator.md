# `cluster start` crashed after the last coordinator had been removed

**Found by:** an independent model run that tested the operator's tools.

**How it showed:** SIGSEGV, after the nodes had started.

**Cause:** It printed the console address of the first of no coordinators.

**Fix:** A layout without a coordinator gets one, because the command promises a cluster that accepts writes.

**Cost:** None.

**Tests:** `test_cluster_start_crashes_without_coordinator`.
