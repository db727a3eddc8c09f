# pg_database_size needed no privilege

**Found by:** an independent model run that tested privileges and limits.

**How it showed:** It answered for a database to which the role could not connect.

**Cause:** The check was missing.

**Fix:** It needs `CONNECT` or `pg_read_all_stats`.

**Cost:** None.

**Tests:** tests/sql/cases/database_size_privilege.sql.
