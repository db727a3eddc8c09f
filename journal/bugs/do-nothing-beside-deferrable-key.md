# A deferrable key refused DO NOTHING too early

**Found by:** an independent model run that tested schema changes.

**How it showed:** `ON CONFLICT DO NOTHING` gave 55000 for a row that conflicted in the primary key.

**Cause:** The binder refused the statement. PostgreSQL fails only when a row reaches the deferrable index.

**Fix:** The earlier indexes are the arbiters, and the statement fails if it inserts a row.

**Cost:** Such a statement does not commit in its own request.

**Tests:** tests/sql/cases/deferrable_key_conflicts.sql and `test_do_nothing_beside_deferrable_key`.
