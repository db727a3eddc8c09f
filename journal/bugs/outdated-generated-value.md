# An upsert kept a generated value of a replaced function

**Found by:** a model run that tested stored functions.

**Symptom:** After `CREATE OR REPLACE FUNCTION`, `ON CONFLICT DO UPDATE` and `MERGE` kept the old value of a generated column whose inputs they did not assign. `UPDATE` kept it if the inlined function did not read the assigned argument.

**Cause:** All three computed only the columns whose bound expression read an assigned column. PostgreSQL 15 does so only in `UPDATE`, and looks at the expression before inlining.

**Fix:** The inputs are those of the stored text. Upserts and `MERGE` compute every generated column that calls a stored function. The others cannot be outdated, and cost nothing.

**Difference that stays:** `SET generated = DEFAULT` gives the current value, where PostgreSQL keeps the outdated one.

**Tests:** `replaced_generation_function.sql`.
