# A transaction that wrote wide rows several times got 53200

**Found by:** 6 of 260 seeds of tests/sql/test_random_nested_statements.py.

**Symptom:** With `--memory-mib 256`, 24 rows of 250 kB failed after a few updates.

**Cause:** A lock of a spilled row loads all of its values, which never caused another spill. An `INSERT` could not
spill within a chunk of 4 MiB.

**Fix:** Loaded values cause a spill once they exceed the transaction's share, unless they belong to one row. An
`INSERT` ends its batch after 256 KiB.

**Cost:** Such a transaction writes those values to its spill again.

**Tests:** `test_transaction_rewrites_wide_rows_repeatedly` in tests/integration/resources/test_large_transactions.py.
