# An early transaction id needed an unavailable shard

**Found by:** an independent model run that tested replication and placement.

**Symptom:** While some shards had no majority, 35% of the transactions on a healthy shard got 40001 if they fetched their id first.

**Cause:** The id's home shard was drawn from all shards.

**Fix:** It is one with a live majority.

**Cost:** None.

**Tests:** `TransactionResources.EarlyIdNeedsNoUnavailableShard`.
