# A view confused the objects of its triggers' conditions with those of its query

**Found by:** A review of the code while fixing [stale-bound-forms.md](stale-bound-forms.md).

**Symptom:** After `CREATE OR REPLACE VIEW`, a statement trigger whose `WHEN` used a function or type failed. `DROP ... CASCADE`
of such an object dropped the whole view.

**Cause:** A view has one list of references for its query and its triggers.

**Fix:** A replacement keeps the references that triggers use. A view survives a drop unless it depends on the object without its triggers.

**Tests:** `test_view_trigger_keeps_references`.
