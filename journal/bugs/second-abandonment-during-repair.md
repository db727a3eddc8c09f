# A second abandonment during the repair of the first lost older rows

**Found by:** an independent model run that tested the repair.

**Symptom:** Some shards lost a rewrite with random keys. A further worker died before the repair, and was the survivor of a second abandonment.
Rows from before both faults were then neither in the table nor in `NAME_unconverted`. Release 0.7 loses rows too.

**Cause:** A replay that draws new keys also inserts rows on shards that already have the rewrite's target. If such a shard loses the repair, it still has the target,
so the next repair took it for complete. The source had the rows, but nothing read it before it was dropped.

**Fix:** A repair ends with a rewrite that converts nothing. If some shards have lost such a rewrite, the next repair compares all earlier sources that still exist with the table,
and saves the rows that it lacks. The sources exist, because they are dropped only when all replicas have the repair.

**Cost:** The rows are saved, not restored, together with former versions of updated and deleted ones. Each source can give a table of its own.
A few other rewrites have the same form, such as that of `ALTER TYPE`, and cause a needless comparison.

**Still open, by reading:** A repair that does not rewrite the table, as on a full disk or with a duplicate primary key, leaves no record. Its loss is not detected.

**Tests:** `AbandonmentRepair/LostRepair`, which keeps 986 of 1,000 rows without the fix. It replaces an integration test that depended on timing.
