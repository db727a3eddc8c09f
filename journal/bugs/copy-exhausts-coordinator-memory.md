# The lines and values of COPY were outside the budget

**Found by:** an independent model run that tested resource limits.

**Symptom:** 40 KB for a `char(1000000)` column took 1.5 GiB. Each session could also buffer a line
of 128 MiB and a message of 256 MiB.

**Cause:** Blocks were limited by their input size only, and nothing was charged.

**Fix:** Blocks count their padding, and other expansion is charged. A large `CopyData` message is
read in parts. Long lines wait for a pool of their own, for at most 30 s. They are never refused for
it, because a restore must load any stored row.

**Cost:** Concurrent lines of tens of megabytes take turns.

**Tests:** tests/integration/resources/test_statement_limits.py;
`test_copy_padding_exhausts_coordinator_memory` in tests/integration/resources/test_memory_budget.py.
