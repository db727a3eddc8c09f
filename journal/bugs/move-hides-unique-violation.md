# A move turned a unique violation into 40001

**Found by:** an independent model run that checked client histories.

**Symptom:** During a move, a `SERIALIZABLE` insertion of a duplicate gave 40001 "shard 0 is unavailable" after 42 ms.

**Cause:** The check of the transaction's reads, which precedes 23505, gave up when a former primary refused it.

**Fix:** It is sent again like any other read.

**Cost:** None.

**Tests:** `Cutover.SerializableUniqueViolationSurvivesTheMoveOfAReadShard`.
