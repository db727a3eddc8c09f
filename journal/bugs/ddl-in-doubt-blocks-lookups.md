# DDL in doubt blocked the lookup of every name

**Found by:** the list of known bugs.

**Symptom:** A transaction with DDL was prepared on shard 0 while its home shard was unavailable. Until its outcome was known, all calls of stored functions and all statements of ordinary roles waited.

**Cause:** The commit's announcement makes every loop read the catalog instead of its cache. The lookup of a name joined the names with the objects, and the snapshot of a join waits for all undecided writes of its tables.

**Fix:** `read_committed_entry` reads the name's row and then the object's row, and each read waits only for its own key. The result is valid if the object has that name. Only a rename or drop between the two reads leads to the join.

**Cost:** A second request for a name that exists and has no entry in the loop's cache. An expired entry supplies the OID, so its renewal takes one request as before.

**Still open:** All roles are one row, so a change of any role that is in doubt still blocks those statements. An attempt made neither announcement for a transaction that only adds a role,
and the call still timed out. By reading, each renewal of a loop's roles reads that row and waits for it. A row for each role is a new stored format, and was not attempted.
Listings of the catalog, and the search for the dependents of a dropped object, also wait for any DDL in doubt.

**Tests:** `DefinitionLease.DdlInDoubt*`, and `test_ddl_in_doubt_blocks_unrelated_function`, whose case `role` is an expected failure.
