# TRUNCATE in a loop took quadratic memory

**Found by:** an independent model run that tested privileges and limits.

**Symptom:** A block that truncated a staging table 10,000 times, or created as many temporary tables, took a worker past 2 GiB.

**Cause:** The undo mark of each statement had a copy of all of the transaction's relation locks, and each `TRUNCATE` adds one.

**Fix:** A mark has only their number. The undo log records each change of a relation's version.

**Cost:** None. The saved form of a moving transaction still lists the relations of each mark. One with more than a million of those,
which never fitted in a log entry, is not moved and gets 40001.

**Tests:** `test_repeated_truncate_stays_within_budget`.
