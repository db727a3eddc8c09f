# A session that had lost its advisory lock still got sequence values (K9)

**Found by:** the list of known bugs, and reproduced by an independent model run that tested that list.

**How it showed:** A session on a partitioned coordinator called `nextval` while another one held its lock.

**Cause:** Only statements on tables verified the lock.

**Fix:** A statement that has called `nextval` verifies it before it returns rows, and `setval` before it
writes. Actions outside the database remain unprotected.

**Cost:** A round trip for these statements, in a session with an advisory lock.

**Tests:** The reproduction `lost_advisory_lock_allows_nextval`.
