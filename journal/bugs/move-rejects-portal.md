# MOVE did not find a portal of the protocol

**Found by:** an independent model run that tested clients and connectors.

**How it showed:** asyncpg's `Cursor.forward` gave 34000.

**Cause:** Portals and cursors have separate tables.

**Fix:** `MOVE FORWARD` runs the portal and discards its rows. Other directions give 0A000. `FETCH` and `CLOSE` still
find only cursors.

**Cost:** None.

**Tests:** `test_asyncpg_cursor_forward_fails`.
