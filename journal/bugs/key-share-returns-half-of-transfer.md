# FOR KEY SHARE returned half of a transfer whose row was locked afterwards

**Found by:** an independent model run that tested variants of fixed bugs.

**Symptom:** While the query waited, plain updates made a transfer between two later rows. If the same or another
transaction then took the `UPDATE` lock on one of them, the query returned that row's new balance and the other's old
one. PostgreSQL returns both old ones.

**Cause:** The worker took any lock wait as proof of a write under the `UPDATE` lock. It also tested a writer's lock
mode at the commit instead of at the write.

**Fix:** A wait proves nothing: if the history of such writes can lack entries, the statement runs again. A write records whether it precedes the lock.

A first fix still counted the wait after an eviction, and another model run reproduced the wrong sum there.

**Tests:** `test_key_share_returns_half_of_transfer`, `test_key_share_returns_half_of_transfer_after_eviction`.
