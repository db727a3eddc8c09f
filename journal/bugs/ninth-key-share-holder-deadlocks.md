# A key change deadlocks with more than eight KEY SHARE holders

**Found by:** an independent model run that tested recent fixes.

**How it showed:** Twelve transactions inserted a child row and then updated its parent, while an update of the parent's
unique column was queued. That update got 40P01. PostgreSQL 15 and release 0.2 commit all of them.

**Cause:** `Lock::try_overtake_as_holder` lets eight holders overtake a waiter. The others queue behind the update, which
then needs their KEY SHARE locks.

**Fix:** Open.

**Test:** `test_ninth_key_share_holder_deadlocks` in tests/reproductions/concurrency/test_many_key_share_holders.py.
