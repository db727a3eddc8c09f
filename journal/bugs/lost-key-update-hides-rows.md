# A lost update of primary keys before a lost redistribution made older rows vanish

**Found by:** an independent model run that tested the chained manifest. It is partly open.

**Symptom:** Some shards lost `UPDATE SET id = id - 1` and `create_distributed_table`. The repaired table lacked rows that all replicas had before, had others twice, and nothing was saved.

**Cause:** The replay takes a primary key for a row's identity, both in a manifest and when the key determines the shard. The lagging source has the keys from before the update.

**Fix:** After the replay of a redistribution, the repair compares the rows of the lagging sources with the table, by the text of the columns that no rewrite has converted.
It saves those that the table lacks in `NAME_unconverted`. If no column is left, the comparison fails, or the keys exceed 1 MiB, it saves all rows of those sources.

**Cost:** The repair reads the table once more, and the lagging sources twice. The saved rows include former versions of those that clients have updated or deleted, which it cannot tell from omitted ones.

**Still open:** The omitted rows are not in the table, and the repeated ones stay. An omitted row is not saved if a repeated one equals it in all compared columns.
By reasoning, no replay can do better with today's data: an exchange of two rows' keys leaves the same disks as an exchange of their other values.
A row identity that survives an update of the key would change the row format, and has had no attempt.

**Tests:** `test_lost_key_update_saves_omitted_rows`, `AbandonmentRepair.SavesTheRowsThatALostKeyUpdateHides`, `SavesNoRowOfAnUnchangedTable` and `CompletesARedistributionBeforeALostLabel`.
`test_lost_key_update_repeats_and_omits_rows` is an expected failure.

The saved text had the rewrite's `extra_float_digits`, which could round floating-point values. Saving now sets it to 1. This was checked by hand, and has no test.

**Closed in 0.9:** [the replica barrier](../replica-barrier.md) has replaced the repair, and the tests above. The abandonment refuses, and if it is forced, so does the table.
