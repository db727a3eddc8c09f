# A derived domain lacked the functions of its inherited default

**Found by:** Three independent model runs, which tested routines, guards and backups.

**Symptom:** Inserts that used the default gave XX001, and every backup failed.

**Cause:** `create_domain` copied the default's text without the functions that it calls.

**Fix:** `make_domain_table` takes missing functions from the base domains. A new domain stores them, and one of 0.4 works unchanged.

**Tests:** `test_subdomain_loses_default_function`.
