# `FOR KEY SHARE` gave a needless 40001 after a spilled lock

**Found by:** an independent model run that tested the suspected bugs.

**Symptom:** It needed another transaction's `FOR NO KEY UPDATE`, or an aborted update, while a spilled `KEY SHARE` lock
was held.

**Cause:** A spill recorded only the other lockers with shared modes, because a committed update does not count.

**Fix:** It also records those with write modes, and the time. When the row is loaded, a later version shows that the
other transaction has updated it.

**Cost:** One more read when such a row is loaded.

**Tests:** `Spills.SpilledLockRecordsOtherLockers` in tests/simulation/cluster/spill_test.cpp.
