# ROLLBACK TO closed a portal that was bound before the savepoint

Found by an independent model run that tested the core.

**Symptom.** An asyncpg cursor gave 34000 if its first fetch was in a nested transaction that rolled back.

**Cause.** The first Execute or `MOVE` attached every portal to the innermost savepoint.

**Fix.** `PortalTable::record_first_run` attaches a query only if that run has locked or written rows that it has not returned.

**Cost.** None.

**Tests.** `test_rollback_to_closes_earlier_portal` and `test_portal_returns_no_row_whose_lock_was_rolled_back` in tests/integration/protocol/test_portals.py.
