# A cursor failed at its first read of a table after DDL

**Found by:** an independent model run that tested cursors with calls.

**Symptom:** `FETCH` gave 40001 after online DDL of another session, and 55006 after its own, if it was the first to read that table.

**Cause:** Only a fragment that had been sent before accepted a later version of its table.

**Fix:** The first read checks the versions of all fragments that it has not sent. Accepting any version without that check would let a stale plan read an index that no longer has all rows.

**Cost:** One request for each such fragment.

**Tests:** `test_cursor_with_calls_reads_table_after_own_ddl`, `test_cursor_with_calls_reads_table_after_online_ddl`.
