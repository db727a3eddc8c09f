# A key change deadlocked with more than eight KEY SHARE holders

**Found by:** an independent model run that tested recent fixes.

**Symptom:** Twelve transactions inserted a child row and then updated its parent, while an update of the parent's
unique column was queued. That update got 40P01. PostgreSQL 15 and release 0.2 commit all of them. One holder was
enough if the update already had its first lock (K37).

**Cause:** An `UPDATE` took `NO KEY UPDATE`, and waited for the KEY SHARE holders with that lock once it found that
a key changes.

**Fix:** As in PostgreSQL, it computes the key columns from the scanned row first, and requests `UPDATE` at once if
one changes. An upsert still upgrades its lock.

**Cost:** Assignments of key columns are evaluated twice.

**Tests:** `test_ninth_key_share_holder_deadlocks`, `test_key_share_holder_updates_row_before_waiting_key_update`.
