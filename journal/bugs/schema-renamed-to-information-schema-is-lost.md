# A schema can be renamed to `information_schema`

**Found by:** an independent model run that tested the operator's tools.

**How it showed:** The rename succeeded. The schema's tables gave 0A000, the rename back gave 42501, and a backup
omitted them.

**Cause:** `rename_schema` finds duplicates only among the stored schemas, and `validate_schema_name` refuses only the
prefix `pg_`.

**Fix:** Open.

**Test:** `test_schema_renamed_to_information_schema_is_lost` in tests/reproductions/backups/test_backup_completion.py.
