# Bulk changes took workers beyond a budget of 256 MiB

**Found by:** the fault suite, which samples the resident set.

**Symptom:** An `UPDATE` of 4.5 million rows took a worker to 265 MiB.

**Cause:** jemalloc keeps freed pages for a second, in which such a statement frees tens of
megabytes.

**Fix:** A node purges them whenever its resident set is within 64 MiB of the budget. The same run
peaked at 217 MiB.

**Cost:** 5 to 50 reads of /proc per second, and more page faults near the budget.

**Tests:** `test_bulk_changes_exceed_worker_memory` in tests/integration/resources/test_memory_budget.py.
