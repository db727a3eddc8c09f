# The cache of routines did not count their plans

**Found by:** an independent model run that tested privileges and limits.

**Symptom:** Calling 40 functions of 4 KB on a table of 1,000 columns took a coordinator past 1.4 GiB, and the memory outlived the sessions.

**Cause:** An entry weighed only the length of its body.

**Fix:** Each shared plan adds its weight, as in the plan cache, and a full cache is emptied.

**Cost:** A loop whose routines have more than 64 MiB of plans compiles them repeatedly.

**Tests:** `test_routine_cache_counts_plans`.
