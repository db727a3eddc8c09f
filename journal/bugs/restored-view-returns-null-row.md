# A refused view stayed as a placeholder with one row of NULLs

**Found by:** an independent model run that tested the operator's tools.

**Symptom:** The restore named the view and exited with 1, but the view existed and answered wrongly.

**Cause:** pg_dump defines a view that depends on a primary key in two steps, and only the second was refused.

**Fix:** The restore drops the placeholder and the views on it. The reported view of 0.2, with `nullif` of a date
and a timestamptz, is still refused: its column now has PostgreSQL's type.

**Tests:** `test_refused_view_leaves_no_placeholder` in tests/integration/upgrades/test_upgrades.py.
