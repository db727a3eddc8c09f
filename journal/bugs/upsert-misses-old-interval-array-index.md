# `ON CONFLICT` misses an index of 0.2 with an interval array literal

**Found by:** An independent model run that tested upgrades from release 0.2.

**Symptom:** After an upgrade or a restore, `ON CONFLICT ... WHERE x = ANY('{1}'::interval hour[])` fails to find the index
that 0.2 created with that text. Literals with units work.

**Cause:** The literal [now has its meaning in PostgreSQL](interval-array-literal-takes-unit.md), and the index keeps the old one.

**Fix:** None: the refusal is right. The statement's predicate compares with zero and the index's with an hour, so the index does not
cover the statement's rows. The predicate that `pg_get_indexdef` prints selects it.

**Tests:** `test_upsert_names_old_interval_array_index_with_units`.
