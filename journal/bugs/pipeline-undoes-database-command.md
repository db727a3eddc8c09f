# A later error in a pipeline undid CREATE DATABASE

**Found by:** an independent model run that tested clients.

**Symptom:** `CREATE DATABASE` or `DROP DATABASE` reported its completion, and the next statement's error rolled it
back. PostgreSQL 15 commits both at once.

**Cause:** A statement that cannot run in a transaction block refused earlier statements in its transaction, but
admitted later ones.

**Fix:** `reject_inside_block` also requests a commit before the statement's CommandComplete.

**Cost:** None.

**Tests:** `test_later_error_undoes_database_command`.
