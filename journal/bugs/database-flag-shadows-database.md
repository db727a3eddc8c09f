# A coordinator's --database could hide another database

**Found by:** an independent model run that tested the operator's tools.

**Symptom:** On a coordinator with `--database=shop`, sessions of the existing database `shop` read and wrote the tables
of the first database.

**Cause:** That name selects the first database without the catalog, so that logins survive an outage. Nothing compared
it with the stored name.

**Fix:** Each loop compares the names before it uses its first catalog entry. A wrong name gives 55000.

**Cost:** One catalog read for each loop of a new coordinator.

**Tests:** `test_database_flag_shadows_database`.
