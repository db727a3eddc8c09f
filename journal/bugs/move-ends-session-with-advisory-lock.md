# A move ended the sessions that held an advisory lock on the shard (E45)

**Found by:** the list of promises.

**Symptom:** A move waited for 30 s, and the holder then got 57P01.

**Cause:** The lock is an open transaction, and only a failback migrated those.

**Fix:** Every transfer of a shard with a session-level lock migrates its open transactions, once its drain timeout has reached 400 ms.

**Cost:** Such a move takes 2 s. A move that aborts other transactions got [a later fix](aborting-move-ends-session-with-advisory-lock.md).

**Tests:** `test_move_ends_session_with_advisory_lock`.
