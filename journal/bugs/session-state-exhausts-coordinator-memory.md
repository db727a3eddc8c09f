# Notices, savepoints, settings and comments grew without a limit

**Found by:** an independent model run that tested resource limits.

**Symptom:** Each took a coordinator far past its budget.

**Cause:** Warnings were buffered for a client that did not read. Each savepoint copied the settings
and the catalog changes. Definitions had no size limit, and each loop has several copies of them.

**Fix:** A function call waits while the output is full. Savepoints share unchanged catalog changes,
and are charged. Settings and large definitions have limits (docs/operations/memory.md).

**Cost:** A change of a definition that grows beyond a multiple of 64 KiB scans the catalog.

**Tests:** `test_memory_budget.py` and `test_expanding_statements.py` in tests/integration.
