# A second abandonment during the repair of the first loses older rows

**Found by:** an independent model run that tested the repair. It is open, and has had no attempt.

**Symptom:** Some shards lose two rewrites of a table, the second with random keys. A further worker dies during the repair, and is the survivor of a second abandonment.
Rows from before both faults are then neither in the table nor in `NAME_unconverted`. Release 0.7 loses rows too. One run that waited for the first repair lost none.

**Cause:** Not established. Such a replay deletes the table's rows and inserts them under new keys, so it moves rows between shards. If only some shards keep that commit, a row can be on neither.

**Tests:** `test_second_abandonment_during_repair_loses_rows`, an expected failure that depends on timing. It failed in three of three runs, and in one run with 0.7.
