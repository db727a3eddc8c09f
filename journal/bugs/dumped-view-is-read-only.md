# A dumped view with a whole-row sort key was read-only

**Found by:** an independent model run that tested backups and upgrades.

**Symptom:** After `pg_dump`, `CREATE VIEW v (items, price) AS SELECT * FROM items ORDER BY items` refused writes.

**Cause:** The output alias would have captured the sort key, and the key's qualified form was not a column, so the dump wrapped
the query in a subquery.

**Fix:** Such a key is printed as `items.*`.

**Cost:** None.

**Tests:** `test_dumped_view_is_read_only`.
