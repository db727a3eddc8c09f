# A row whose text exceeds the row limit blocked the repair forever

**Found by:** an independent model run that tested the repair. It was a regression of [the comparison with the former rows](lost-key-update-hides-rows.md).

**Symptom:** After a lost redistribution and the deletion of a row with 17 MiB of `bytea`, the table gave 40001 for good.

**Cause:** `NAME_unconverted` has text columns, so the row's copy exceeded 32 MiB. Every method of the repair saved that row.

**Fix:** After 54000, the method is repeated, and the saved columns keep their built-in types. After a second 54000, it is repeated without the comparison, and logs a warning.

**Cost:** In the second case, which needs a large value of a user-defined type or a row at the limit, the comparison saves no row of that table. That case has no test.

**Tests:** `test_repair_saves_row_whose_text_is_too_large`.
