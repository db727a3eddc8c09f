# A shared plan read a table instead of a transition table

**Found by:** Two independent model runs, which tested routines and the code's assumptions.

**Symptom:** Two triggers shared a function. One read a stored table with the name of its transition table.

**Cause:** A plan that named no transition table was shared with all triggers of the function.

**Fix:** A call uses no shared plan whose statement names one of its transition tables.

**Tests:** `test_cached_plan_ignores_transition_table`.
