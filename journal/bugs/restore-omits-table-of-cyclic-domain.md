# A domain's default lost the rows of its table

**Found by:** an independent model run that tested backups.

**Symptom:** A domain's default called a function that reads a table of that domain. The restore omitted the domain, the table and its rows.

**Cause:** The restore separated defaults and checks only from a refused `CREATE TABLE`.

**Fix:** It does the same for a refused `CREATE DOMAIN`, and adds them after the rows.

**Test:** `test_restore_loads_table_of_domain_whose_default_reads_it`.
