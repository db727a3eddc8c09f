# A key change in one table failed updates of another after a move

**Found by:** the fault suite (K31); an independent model run reduced it to one move.

**How it showed:** A READ COMMITTED `UPDATE` gave 40001 when its shard got a new primary after the statement's snapshot,
although no key of its table had changed.

**Cause:** The history of key changes is in the primary's memory. A new primary knew only the time of the shard's last
key change, in any table.

**Fix:** Write sets list the relations with key changes, and the shard's state has a timestamp for each. Entries and
states of earlier releases still count for all relations. The 40001 remains for a table whose own keys changed between
the snapshot and the new primary (K32).

**Cost:** Two optional fields in stored formats, which need no migration.

**Tests:** `test_move_fails_read_committed_update`.
