# A waiter for a hot row deadlocked with itself

**Found by:** an independent model run that tested clients and application transactions.

**Symptom:** Transfers that lock rows in ascending order got 40P01 about once in 2,000. So did 0.6% of autocommit upserts and deletions of one global key.

**Cause:** A transaction with other locks goes to the front of a long queue. If it conflicted only with the requests that it had passed, nothing granted it. The search for its blocker then found its own request.

**Fix:** Such a request is granted when it is queued. The script with the upserts then had no error in 8,759 statements, but its cause was not traced separately.

**Cost:** None.

**Tests:** `test_overtaking_update_does_not_wait_for_itself`.
