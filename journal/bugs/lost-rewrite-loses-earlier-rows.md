# A lost redistribution or rewrite lost rows of any age

**Found by:** the fix of [an earlier bug](abandonment-loses-schema-change.md), and an independent model run that tested abandonments.

**Symptom:** An abandonment lost a change of the distribution on some shards, and the table had no rows there afterwards. The same followed a lost rewrite whose
repetition failed: for a lost type, function, sequence, foreign key or trigger, a violated constraint, or a full disk. A repeated rewrite could also restore the privileges
of a lost role, or change a column that a view used.

**Cause:** A rewrite dropped its source in its own commit. A row whose old shard had the commit and whose new shard had lost it existed nowhere. The repair also
fell back to empty relations after any error but a few.

**Fix:** [A rewrite keeps its source](../retired-relations.md) until all replicas have its commit. The repair repeats it from there, or undoes it if the catalog lacks
what it needs, and saves the rows that it cannot convert in a new table. It relaxes a violated `NOT NULL` or check. A lack of disk space or memory only delays it,
and no method of repair discards a row.

**Cost:** The old rows keep their disk space for about a second longer, and for as long as a replica is down. A redistribution of a table with rows writes 16 records.
After an abandonment, or a start in a cluster that has had one, each event loop's first statement waits for up to 17 reads.

**Tests:** `test_abandonment_makes_table_unusable` in tests/integration/recovery/test_abandoned_schema_changes.py. `StagedRewriteFaults.*` checks that the source is dropped.
