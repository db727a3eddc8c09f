# `ON CONFLICT` misses an index of 0.2 with an interval array literal

**Found by:** An independent model run that tested upgrades from release 0.2.

**Symptom:** After an upgrade or a restore, `ON CONFLICT ... WHERE x = ANY('{1}'::interval hour[])` fails to find the index
that 0.2 created with that text. Literals with units work.

**Cause:** The literal [now has its meaning in PostgreSQL](interval-array-literal-takes-unit.md), and the index keeps the old one.

**Fix:** None; the bug is open, and no fix was attempted. Undoing that change would replace this error with wrong values.

**Tests:** `test_upsert_misses_old_interval_array_index`, an expected failure.
