# A prepared FETCH fails for a later cursor with other columns

**Found by:** an independent model run that tested the fixes of cursors and calls.

**Symptom:** psycopg prepares `FETCH ALL results` after five executions. Once a cursor of that name had other columns, it gave 0A000. PostgreSQL returns the rows.

**Cause:** The portal had the columns of Parse, and Execute compared the cursor's with those.

**Fix:** Describe of a portal that has not started gives that portal the cursor's current columns. Execute still compares them.
So 0A000 remains for a client that does not describe the portal, which would decode the rows with the former types, and for a Bind with several result formats that do not fit both cursors.

**Cost:** Each such Describe copies the compiled statement. Not measured.

**Tests:** `test_prepared_fetch_describes_current_cursor`.
