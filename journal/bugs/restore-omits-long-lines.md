# A restore omitted rows whose text is much larger than their stored form

**Found by:** an independent model run that searched for stored values that cannot be restored.

**Symptom:** An array of 2.2 million long enum labels was backed up as a line of 422 MB, which the restore refused. So
was a `jsonb` string of 30 million control characters, with 210 MB.

**Cause:** A backup writes lines of any length, but the limit of `COPY FROM` followed the coordinator's budget.

**Fix:** A restore accepts lines of 1 GiB with any budget. Enum arrays could exceed even that, so a backup writes
those of large rows with each label once. The reader frees its copy of a long line before the conversion.

**Cost:** Such a line briefly exceeds a small budget, as it did during the backup. The output of `pg_dump` keeps
PostgreSQL's format, so a line above 1 GiB loads into neither system.

**Tests:** `test_restore_omits_long_enum_array`, `test_restore_omits_long_escaped_line` and
`test_restore_keeps_compact_enum_arrays`.
