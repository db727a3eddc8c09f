# A restore loaded rows into an existing domain

**Found by:** an independent model run that tested backups.

**Symptom:** A cluster with only a domain counted as empty. Its domain of the same name rounded 19.99 to 20.

**Cause:** The test for an empty cluster was older than domains, routines and publications.

**Fix:** It looks for those too.

**Test:** `test_restore_refuses_each_kind_of_existing_object`.
