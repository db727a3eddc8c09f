# Key ranges with a long prefix exhausted workers

**Found by:** an independent model run that tested resource limits.

**Symptom:** A `SELECT` of 20 KB took two 512 MiB workers past 2 GiB.

**Cause:** Each of 4,000 ranges had a copy of a 1 MB value.

**Fix:** A column or bound whose copies would exceed 8 MiB is left to the filter.

**Cost:** Such a scan reads a wider range.

**Tests:** tests/integration/resources/test_statement_limits.py; `test_key_ranges_exhaust_worker_memory` in
tests/integration/resources/test_memory_budget.py.
