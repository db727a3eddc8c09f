# One statement could take a node to several times its budget

**Found by:** an independent model run that tested resource limits.

**Symptom:** An `INSERT` of 22 MB took a 512 MiB coordinator to 1.9 GiB. `*` and view expansion,
`EXPLAIN`, a `jsonb` parameter, the text of nested records and an array of 3,000 large values did
the same.

**Cause:** Only the operators' rows and the largest value of a step were charged.

**Fix:** `track_allocations` measures what a computation holds with jemalloc's thread counters. The
grammar, the converter, `make_expression`, function calls and the builders of large values check it
against the pool. A message is charged as it arrives; the remainder of a refused one is discarded.
The plan cache weighs the measured size.

**Cost:** Such statements get 53200. Each token and function call pays for one check.

**Tests:** tests/integration/resources/test_statement_limits.py; `test_memory_budget.py` and
`test_expanding_statements.py` in tests/integration.
