# A cursor returned no rows, or another column, after DDL

Found by an independent model run that tested the core.

**Symptom.** A bound portal or a `FOR UPDATE` cursor returned no rows after its transaction's `CREATE INDEX` or `REINDEX`, and another column after two renames. Another session's `CREATE INDEX` gave it 40001, `SET search_path` 42P01 or 55000, `SET ROLE` 42501, and a large `COPY` into a new table 55006. A later fetch of a `FOR UPDATE` cursor gave 40001 after its own DDL, also in each retry.

**Cause.** Its first fetch resolved, planned and authorized the query again, like a new statement, but read the earlier view. A later index has no entries in that view.

**Fix.** `try_refresh_portal_plan` keeps the plan. If a table has a new version, it plans the query over the declared definitions and settings, with the current version numbers and only the indexes that were and are valid. Names are resolved again only if another transaction had changed a definition. `COPY` does not replace a table while a portal is open.

**Cost.** Such a `COPY` inserts its rows, which is slower than a load. After the transaction has dropped, truncated or rewritten the table, the fetch gives 55006; PostgreSQL gives 55006 for that DDL. A started `FOR UPDATE` cursor gives 55006 after any own change of its table, also after a rename, which PostgreSQL allows.

**Tests.** `test_replanned_cursor_loses_rows`, `test_replanned_portal_keeps_its_time_zone` and `test_large_copy_keeps_the_table_of_a_portal` in tests/integration/protocol/test_portals.py; tests/integration/locks/test_locking_cursors.py.
