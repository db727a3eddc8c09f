# A restore lost an identity whose sequence exceeded its column's type

**Found by:** An independent model run that tested backups and upgrades.

**Symptom:** After `ALTER SEQUENCE ... AS bigint MAXVALUE 9999999999` for an `int` identity, `tessera restore` omitted the
identity and exited with 1. Inserts then gave 23502.

**Cause:** `pg_dump` puts the limits into `ADD GENERATED`, which gives the sequence the type of its column and refuses
them. The backup corrected the type only afterwards.

**Fix:** If that statement is refused, the restore adds the identity without numeric options and sets them with
`ALTER SEQUENCE`, in one transaction. The backup's format is unchanged. Loading a plain `pg_dump` fails as in PostgreSQL 15.

**Tests:** `test_restore_loses_wide_identity`.

**Cost:** None.
