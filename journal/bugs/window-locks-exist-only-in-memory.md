# Only a primary's memory marked the locks of a speculation window

**Found by:** independent model runs that reproduced the known bugs.

**Symptom:** After a failover, `SKIP LOCKED` skipped the later rows of two transactions that had updated one hot row. A
large transaction that began with a speculative increment got 53200.

**Cause:** Neither the log nor a spill recorded that a lock belongs to a window. A new primary took it for an ordinary
lock, and its row could not be evicted.

**Fix:** A `WriteSet` marks the transaction, and a `SpilledRow` marks the row.

**Cost:** Two optional fields. After a failover, a probe waits for all rows of such a transaction on that shard.

**Tests:** `test_skip_locked_reveals_speculation`, `test_speculating_transaction_cannot_spill`, and `SpeculationInDoubt.*` in CI.
