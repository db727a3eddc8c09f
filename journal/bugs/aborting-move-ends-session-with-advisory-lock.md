# A move that aborted other transactions ended the sessions with an advisory lock (E45)

**Found by:** the list of promises.

**Symptom:** Beside a transaction that could not migrate, the holder of a session-level lock got 57P01 after 30 s.

**Cause:** An aborting attempt [migrated](move-ends-session-with-advisory-lock.md) nothing, and aborted the locks' transactions with the others.

**Fix:** It aborts only the others, and then migrates the locks.

**Cost:** Locks can be too many for one log entry, so attempts after 60 s still abort them. An appointment that comes too late is still a failover, with its 57P01 and 08007.
Neither was attempted, and neither has an expected failure: the manual states both.

**Tests:** `SessionLockMigration.SurvivesTheAbortOfOtherTransactions` and `test_aborting_move_ends_session_with_advisory_lock`.
