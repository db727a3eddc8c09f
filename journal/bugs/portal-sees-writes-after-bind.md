# A portal saw the writes between its Bind and its first Execute

Found by an independent model run that tested clients.

**Symptom.** An asyncpg cursor returned rows that were written after it was opened.

**Cause.** A portal took its snapshot and command id at its first Execute.

**Fix.** A bound query gets a `StatementView` and its table locks before the session's next other statement, or at a Sync inside a block (`SqlSession::acquire_bound_views`).

**Cost.** One snapshot round of all shards for such a portal, and none for a Bind that its Execute follows.

**Tests.** `test_asyncpg_cursor_sees_later_writes` and `test_portal_ignores_*` in tests/integration/snapshots/test_snapshots.py.
