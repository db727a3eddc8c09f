# A cursor's later condition ran for rows that a call removes

**Found by:** an independent model run that tested the fixes of records and cursors.

**Symptom:** `WHERE tenant = current_setting(...) AND value::int > 0` failed for another tenant's value, in a cursor, a `FOR` loop or with a fetch size.

**Cause:** [An unreleased fix](cursor-condition-keeps-setting.md) moved only the first conjunct to the coordinator, so the second ran before it.

**Fix:** The later conjuncts that can fail move too, unless they select keys.

**Cost:** The workers and the coordinator [both evaluate them](cursor-transfers-whole-table.md).

**Tests:** `test_cursor_evaluates_rows_of_other_tenant`.
