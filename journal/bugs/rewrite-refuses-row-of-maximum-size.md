# A rewrite refused a row within a few bytes of 32 MiB

**Found by:** the list of known bugs. It is a regression of 0.7.

**Symptom:** 54000 for a distributed table without a primary key.

**Cause:** The rewrite appends the shard's id to each generated key, and the limit includes the key.

**Fix:** Inserts and updates count at most 16 bytes for the key of a relation without a primary key. That also covers a manifest, whose key can be the source's primary key.

**Cost:** None.

**Tests:** `test_rewrite_refuses_row_of_maximum_size`.
