# A write without a matching row left its reserved id to the next one

**Found by:** an independent model run that tested transactions.

**Symptom:** An acknowledged `UPDATE 0` by a global index had the status `aborted`, and the next reservation returned the same id.

**Cause:** The first locking request takes the id, and this statement sent none.

**Fix:** A write that ends without an id takes the reserved one. A review found that this missed writes in `WITH`, which now
count too. A `SELECT ... FOR UPDATE` that sends no locking request remains a read, and keeps the reservation.

**Cost:** Such a statement logs a commit.

**Tests:** tests/integration/commits/test_writes_without_matches.py.
