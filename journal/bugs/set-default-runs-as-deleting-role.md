# ON DELETE SET DEFAULT ran with the deleting role's privileges

**Found by:** an independent model run that tested privileges and limits.

**How it showed:** A role's column default reset a superuser's sequence and drained a worker, when that superuser
deleted a row of its own table. Legitimate deletes got 42501.

**Cause:** The action's `UPDATE` ran in the session without a change of role.

**Fix:** It runs as the owner of the referencing table, and cannot set `role` or `session_authorization`. The other
actions evaluate only checks, generated columns and index expressions, none of which can call a session function. The
same holds for `ANALYZE`, `REINDEX` and `tessera check`.

**Cost:** None.

**Tests:** `test_set_default_action_runs_as_deleting_role`, tests/sql/cases/referential_action_owner.sql.
