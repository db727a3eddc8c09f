# A cascade deleted rows that an earlier modification had moved

**Found by:** an independent model run that tested variants of fixed bugs.

**Symptom:** A `WITH` query moved a ticket to another order, and the main statement deleted the old order. `ON DELETE
CASCADE` ran before `ON UPDATE CASCADE`, and deleted the ticket's scan. Other statements got a false 23503. Release
0.2 does the same.

**Cause:** The actions of a statement ran in the order of their tables' OIDs.

**Fix:** They run in the order of each table's first change. PostgreSQL also alternates between the tables row by row.

**Tests:** `test_key_actions_ignore_modification_order`.
