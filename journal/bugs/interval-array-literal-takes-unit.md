# `'{90}'::interval minute[]` was 90 minutes

**Found by:** An independent model run that compared SQL results with PostgreSQL's.

**Symptom:** PostgreSQL reads 90 seconds and truncates them to one minute.

**Cause:** The type modifier selected the unit for an array literal. PostgreSQL does that only for a scalar literal, and
in `COPY`.

**Fix:** A first attempt applied the unit only in stored text. A restore and `CREATE TABLE LIKE` run older definitions as
statements, so [their values changed](old-interval-array-changes-value.md), and it was undone. The syntax now decides:
definitions and backups have the form `"interval"(2048)[]`, which keeps its meaning, and the parser splits a cast with the
keyword `INTERVAL` in two. An assignment ignores the unit. An older column default gets its units in the upgrade. A backup of
0.2 has printed that default as seconds, which cannot be told from a default in seconds, so `tessera restore` reports it.

**Cost:** The quoted form with a numeric modifier still differs from PostgreSQL. Dumps print its literal with units.

**Tests:** `test_interval_array_literal_takes_unit`, `RelationDescriptor.AddsUnitsToOldIntervalArrayDefaults`.
`test_old_interval_array_changes_value` now has the text that a dump of release 0.2 contains.
