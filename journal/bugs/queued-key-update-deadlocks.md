# A queued update of a unique column deadlocked with a KEY SHARE holder

**Found by:** an independent model run that tested the recent changes to commits, locks and snapshots.

**How it showed:** An `UPDATE` of a unique column got 40P01 when a transaction that had inserted a child queued its own
update behind it. No release had this bug; it came with the fix of [starvation](row-lock-waiter-starves.md).

**Cause:** An `UPDATE` first takes the weaker lock, and waits for KEY SHARE holders only when it finds that a key
changes.

**Fix:** A KEY SHARE holder overtakes a waiter up to 8 times, which bounds the starvation too.
A [later fix](ninth-key-share-holder-deadlocks.md) chooses the stronger lock in advance.

**Cost:** None.

**Tests:** `test_queued_key_update_deadlocks_with_key_share_holder`.
