# A statement that started again kept what its trigger had done to the session

**Found by:** independent model runs that tested the transaction core and routines.

**Symptom:** The commit lacked a trigger's table, sequence or rows, or the effects of a deferred trigger. Invoice
numbers were issued twice.

**Cause:** The undo covered only the shards. The second attempt found the first one's DDL, settings, fired events and
cursor positions, and skipped its work. Only functions, not triggers, forbade the restart.

**Fix:** The interpreter lists the kinds of statement that an undo removes. Any other kind, and any SQL command but
`CALL` and `DO`, forbids the restart of all enclosing statements, so a new kind is safe by default. `SessionCheckpoint`
restores what plain statements change: deferred checks, deferred trigger events and `currval`. A savepoint's rollback
was no alternative, because it keeps cursor positions and prepared statements, and a restart after a changed row must
keep its locks, those of DDL too.

**Cost:** A statement whose trigger has run a command or used a cursor gives 40001 or 40P01 where it would start again.

**Tests:** `test_command_of_trigger_excludes_restart` and `test_restart_undoes_writes_and_deferred_events` in
tests/integration/commits/test_statement_restarts.py.
