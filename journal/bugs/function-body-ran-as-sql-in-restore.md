# Text of a function's body ran as SQL in a restore

**Found by:** Two independent model runs, which tested guards and backups.

**Symptom:** An ordinary role's literal ran as the restoring superuser, through `tessera restore` or psql. Other bodies made
the whole database unrestorable.

**Cause:** A dump had the user's own text of an unquoted body. Both clients end an `E'...'` literal that continues on another
line earlier than the server does, and psql ends a body at the alias `end`.

**Fix:** The body is printed from its syntax tree, with plain literals and quoted `"begin"` and `"end"`. Backups of 0.4 have the
raw text, so `tessera restore` now divides a script with the server's own lexer. The other texts of a dump were already
printed from a tree or quoted. A plain `pg_dump` that was taken from 0.4 remains unsafe in psql.

**Tests:** `test_function_body_runs_as_sql_in_dump`, `test_backup_with_raw_bodies_restores`,
`OldScript.StatementsEndWhereTheServerEndsThem`.
