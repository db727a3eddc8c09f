# A lost type change hid the table's later distribution

**Found by:** an independent model run that tested the repair after an abandonment.

**Symptom:** A table on one shard got a type change and was then distributed. Its shard and shard 0 lost both. The rows that intact shards had committed since vanished.

**Cause:** Only those two shards had the first record, so nothing linked the catalog's definition to the second.

**Fix:** A redistribution copies the records of the table's preceding rewrites on one shard to the archives of its own shards.

**Cost:** That redistribution reads and writes those records. Deleting a record now needs the first 16 shards, so an unavailable one delays freeing the former rows of a dropped table.

**Tests:** `AbandonmentRepair.FindsARedistributionAfterALostLocalRewrite`.
