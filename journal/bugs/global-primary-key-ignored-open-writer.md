# A global primary key gave 23505 without waiting for the row's writer

**Found by:** an independent model run that tested clients.

**Symptom:** An `INSERT` failed at once although the open transaction that had updated the conflicting row later deleted it.

**Cause:** The wait found the row through the local entry of the index, which a primary key does not have.

**Fix:** The request carries the key's values, from which the worker computes the row's key.

**Cost:** None.

**Tests:** `test_global_primary_key_waits_for_open_writer`.
