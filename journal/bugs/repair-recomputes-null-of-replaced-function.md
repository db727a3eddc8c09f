# A repair replaced the NULLs of a generated column whose function had been replaced

**Found by:** the list of known bugs. It is a regression of 0.7.

**Symptom:** Some shards lost a plain `ADD COLUMN`. Rows for which the former function had returned NULL got the new function's value.

**Cause:** The repair [took each NULL](repair-changes-valid-values.md) of such a column for the effect of a lost `DROP COLUMN`.

**Fix:** `DROP COLUMN` and `DROP EXPRESSION` record such a column on up to 16 shards of its table. The repair computes only the recorded columns, and deletes their records.

**Cost:** Without a repair, those records of two integers stay, also after `DROP TABLE`. A column that is lost and recorded still has all of its NULLs computed. One that 0.7 has dropped keeps them.

**Tests:** `test_repair_recomputes_null_of_replaced_function` and `AbandonmentRepair.ComputesOnlyTheNullsOfADroppedExpression`.
