# A restore lost `DEFAULT nextval('name'::text)`

**Found by:** An independent model run that tested backups and upgrades.

**Symptom:** `tessera restore` omitted the default and exited with 1, so later inserts stored NULL. Loading a
`pg_dump` omitted the whole table.

**Cause:** The deparser ignored the casts of a sequence function's literal, and printed `nextval('name'::regclass)`.
That form is resolved when the table is created, which fails under a restore's empty search path.

**Fix:** A name that each call resolves is printed as in PostgreSQL: `nextval(('name'::text)::regclass)`. That also
covers `currval`; `setval` was correct. Backups of 0.2 lack the cast, but only such a name has no schema there, so their
restore adds it (`OldScript.UnqualifiedSequenceNameIsResolvedInEachCall`).

**Tests:** `test_restore_loses_late_bound_default`.

**Cost:** None.
