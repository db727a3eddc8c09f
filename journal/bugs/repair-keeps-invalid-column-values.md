# A repaired table had values that its identity, generated or domain columns exclude

**Found by:** an independent model run that tested abandonments.

**Symptom:** Shard 0 lost `DROP COLUMN` or a type change. Rows then had NULL in an identity or generated column, or a value outside their domain, and a restore refused them.

**Cause:** The repair tested only the ranges of plain types, and found NULLs only through the errors of its rewrite.

**Fix:** It computes generated columns and missing identities. A column loses its domain or `NOT NULL` if a scan finds a value that violates it. A domain with a `NOT VALID` check is tested only
for its range. If the computation fails or the table cannot be rewritten, those NULLs remain.

**Cost:** One scan of a repaired table for each such column.

**Tests:** `AbandonmentRepair.LeavesNoValueThatItsColumnExcludes`.
