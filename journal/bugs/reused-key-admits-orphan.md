# A foreign key check passed on a deleted row whose key was reused

**Found by:** an independent model run that tested transactions.

**Symptom:** A `REPEATABLE READ` transaction inserted an order under the key of one that was deleted after its snapshot.
It then committed a payment for the deleted order's other unique key, or for an order that had never existed.

**Cause:** Such a transaction sees both rows, and a lock names only the key. Every mode but `KEY SHARE` gave 40001. That one
returned both rows, and a check of several values took the row count for proof that all of them exist.

**Fix:** `KEY SHARE` gives 40001 too, as the manual says.

**Cost:** So does a reference to the new row. The repeated transaction succeeds.

**Tests:** tests/integration/keys/test_reused_parent_keys.py.
