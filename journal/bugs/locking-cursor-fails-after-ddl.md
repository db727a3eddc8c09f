# A started FOR UPDATE cursor failed after DDL on its table (B76)

**Found by:** the list of known bugs.

**Symptom:** `FETCH` gave 55006 after the transaction's own `RENAME`, and 40001 after another session's `CREATE INDEX`.

**Cause:** Only a query without locks accepted a later version of its table after its first request.

**Fix:** Every query that writes nothing does. It maintains no index, and DDL that rewrites the rows gives the table another id, which still fails the cursor.

**Cost:** None.

**Tests:** `test_locking_cursor_continues_after_own_ddl`, `test_locking_cursor_continues_after_other_ddl`.
