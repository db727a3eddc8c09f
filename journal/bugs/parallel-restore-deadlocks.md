# `pg_restore --jobs` omitted a constraint after a deadlock

**Found by:** an independent model run that tested backups and upgrades.

**Symptom:** A domain's `NOT VALID` check, or a foreign key beside it, failed with 40P01.

**Cause:** `ALTER DOMAIN` locks the tables that use the domain. `pg_restore` schedules by PostgreSQL's locks, which do not include
those.

**Fix:** In a superuser's session with `check_function_bodies` off, DDL that is alone in its transaction starts again after a
deadlock. This covers every other such cycle too.

**Cost:** None.

**Tests:** `test_restored_statement_is_repeated_after_deadlock`, `test_parallel_restore_deadlocks_on_domain`.
