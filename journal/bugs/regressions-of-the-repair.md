# The first repair of rewrites and indexes failed in ordinary cases

**Found by:** an independent model run that tested [the repair](lost-rewrite-loses-earlier-rows.md).

| Symptom | Cause | Fix |
|---|---|---|
| A table of an ordinary role, with a function in a global index or a default, was never verified or repaired | The background session lacked its database's name, by which privileges are found | It looks the name up |
| A conversion with a user's function or type was not repeated | Its names were not resolved | They are, with the recorded `search_path` |
| A repeated `ADD COLUMN serial` gave duplicates | The sequence's shard had lost the values that other shards' rows had | The sequence first skips them |
| Open DDL on one table delayed the verification of the others | The task waited for each table's lock in turn | It waits for 100 ms, and tries again later |
| The repair discarded inserts that were acknowledged while another worker was down | All shards with the rewrite's record were unavailable, which counted as no record | Tables are refused unless a shard that has lost nothing, or all of the first 16, have answered |
| An outage during the repair moved rows to `NAME_unconverted` | The 20th 40001 counted as a permanent failure | Only the error for another version of a type does |
| Rows vanished after a lost `undistribute_table` and type change | The second record was on a shard above 15, which nobody read | The search follows each record's target |
| An upgrade discarded the rows of a table that 0.5 had repaired | 0.5 had kept the record of a rewrite that it had given up | Such a record is ignored if its source exists again |

**Cost:** If shard 0 and all other available ones of the first 16 have ever continued after an abandonment, a coordinator that starts needs all 16.

**Tests:** `test_abandonment_makes_table_unusable` and `AbandonmentRepair.*`. The upgrade was checked only with the finder's script, which needs the binary of 0.5.
