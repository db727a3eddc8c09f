# A materialized cursor needs a worker

**Found by:** an independent model run that tested membership leases and failure detection.

**Symptom:** `FETCH` from a `WITH HOLD` cursor got 40001 while the workers were down. Release 0.2 returns the
row.

**Cause:** `can_use_relations` is true for every `FETCH`.

**Fix:** A `FETCH` needs the lease only if it continues a query of tables.

**Cost:** None.

**Tests:** `test_held_cursor_needs_membership_lease` in tests/integration/recovery/test_membership_leases.py.
