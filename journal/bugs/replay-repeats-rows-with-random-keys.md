# The replay of three lost rewrites with random values repeated some rows and omitted others

**Found by:** a simulation of random sequences of rewrites, in which up to three survivors lag by different commits.

**Symptom:** In 26 of 600 tables, rows were only in `NAME_unconverted`, or were in the table twice. One table had 57 rows, of which 46 were distinct, instead of 60. Others had duplicate `serial` values.

**Cause:** Without a usable manifest, a redistribution by a random value started again from all of its source, but only if it was the last rewrite. An earlier one copied the rows whose new value belonged to a lagging shard.
A conversion that read a random column counted as repeatable. A sequence skipped only the values of the final table, and only if the column was still an integer there.

**Fix:** Any such redistribution starts again, and the later steps use only its rows. Their other rows are saved. A conversion that names such a column is not repeatable. A sequence also skips the values of the retired sources.

**Cost:** In those cases the rows pass through one shard, and the intact shards' later changes are only in `NAME_unconverted`.

**Tests:** `AbandonmentRepair.KeepsEachRowOnceIfNoManifestIdentifiesIt`. With the fix and the [chained manifest](random-keys-before-redistribution.md), since removed, the simulation had each row once in all of 3,900 tables.
