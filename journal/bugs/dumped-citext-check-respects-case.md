# Some dumped comparisons of citext respect case in PostgreSQL

**Found by:** A model run that tested the limits that the manual lists for dumps.

**Symptom:** After a dump is loaded into PostgreSQL, `CHECK (login IS DISTINCT FROM 'root')` accepts `ROOT`.

**Cause:** That syntax cannot name its operator's schema, and a dump has an empty search path. PostgreSQL's own dump of
this table does not name the operator either.

**Fix:** None, because the dump of PostgreSQL 15 has the same defect: the syntax cannot name the operator's schema.
Views print `lower()` around both operands. That text was tried as SQL for an index
predicate: `ON CONFLICT` with the original predicate then finds no index, so a restore would break upserts. A rewrite of
only checks, defaults and generated columns was not attempted, nor were the remaining forms in views.

Comparisons of row constructors are printed field by field, with qualified operators.

**Tests:** `test_citext_check_dumps_as_in_postgres` restores both dumps.
