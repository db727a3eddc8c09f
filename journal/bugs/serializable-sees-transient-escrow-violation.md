# A `SERIALIZABLE` transaction saw a constraint violation that its snapshot excludes

**Found by:** an independent model run that tested the transaction core.

**Symptom:** It read 10, got 23514 for subtracting 5, and committed, because others had changed the escrow column to 0
and back.

**Cause:** The error came from the current value, but the commit validates the snapshot's.

**Fix:** At that level, a failing increment takes the exclusive lock, which gives the snapshot's error or 40001.

**Cost:** Such an increment waits for the pending ones, and gives 40001 instead of 23514 if the row has changed.

**Tests:** `test_escrow_increment_fails_only_for_its_snapshot` in tests/integration/snapshots/test_serializable.py.
