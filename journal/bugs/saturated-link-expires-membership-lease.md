# A saturated link expires the membership lease

**Found by:** an independent model run that tested membership leases and failure detection.

**Symptom:** Without a fault, about 30% of the reads of 24 sessions got 40001 while their large values
saturated the coordinator's link. Release 0.2 gives no error.

**Cause:** Confirmations share the connections of the rows, and one that takes over 2 s renews nothing.

**Fix:** A statement that has waited 400 ms for the lease also asks on dedicated connections.

**Cost:** That wait, and afterwards up to one more socket per event loop and worker.

**Tests:** `test_saturated_link_expires_membership_lease` in tests/integration/recovery/test_membership_leases.py.
