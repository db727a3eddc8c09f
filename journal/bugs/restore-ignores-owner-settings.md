# A restore of 0.4 bound bodies without their owner's settings

**Found by:** a model run that fixed stored definitions, by reading; reproduced with the binary of 0.4.

**Symptom:** `'01/02/2026 03:00'::timestamptz` in an unquoted body meant another time after a restore than after an upgrade.

**Cause:** Only the upgrade applied the owner's `ALTER ROLE ... SET`.

**Fix:** The restore applies them too. Release 0.4 read such literals under each caller's settings and did not store the
creator's, so no conversion can be exact: the upgrade logs each body whose literals depend on settings. Nor does a backup of 0.4
tell which overload a view called, so the restore names each view that calls an overloaded function.

**Cost:** The upgrade binds each unquoted body three times.

**Tests:** `test_backup_with_raw_bodies_restores`, `test_stale_definitions_are_bound_again`.
