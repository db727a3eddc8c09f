# Parse, COPY, CREATE TABLE AS and LIKE used a definition before they locked it

**Found by:** an independent model run that tested schema changes, and one that tested clients.

**How it showed:** An `INSERT` that waited for `ALTER TYPE` stored a time nine hours late. `CREATE TABLE AS`
stored half of a migration, `LIKE` copied old columns, and `COPY` gave 40001 beside an index build or a
replaced view.

**Cause:** Only the execution of a query took `ACCESS SHARE`, and `COPY` took `ROW EXCLUSIVE` with its first
chunk. Replacing a view gave its tables new versions without waiting for their writers.

**Fix:** Compilation locks the relations, and Parse also waits for an announced lock on a target. It waits in
a separate member of the lock group, so that preparing a statement does not use up a reserved transaction id.
The other three lock first. A replaced view leaves its tables alone, because lock tokens already reject its
old plans. A first version waited only for `ACCESS EXCLUSIVE` in Parse, and the generated test found 40001
behind `EXCLUSIVE`.

**Cost:** `COPY FROM` makes the table's first shard a participant, in one more round trip, and reads its
catalog entry twice.

**Tests:** `tests/isolation/test_lock_waits.py`, and the reproductions
`insert_during_type_change_stores_wrong_value`, `unnamed_statement_fails_after_add_column`,
`create_table_as_uses_replaced_view`, `create_table_like_ignores_table_lock` and `copy_fails_beside_*`.
