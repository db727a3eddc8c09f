# A composite parameter hid a table of the body

**Found by:** An independent model run that tested upgrades.

**Symptom:** A routine in SQL whose composite parameter had the name of a table or an alias failed each call with 42703. Bound bodies
qualify all columns, so routines that worked in 0.4 failed.

**Cause:** A call made each `parameter.name` a parameter of its own, and read its type before the binder could prefer the column.

**Fix:** In `LANGUAGE sql`, only an existing field becomes a parameter.

**Tests:** `test_composite_parameter_hides_table_of_body`.
