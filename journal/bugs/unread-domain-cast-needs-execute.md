# A domain cast in an unread column needed EXECUTE

**Found by:** an independent model run that tested the fix of stored expressions.

**Symptom:** A query of a view gave 42501 for the function of a domain's check, although it did not read the column with the cast.

**Cause:** The binder records privileges before the planner removes unread columns.

**Fix:** The use refers weakly to a leaf of the check, and needs no privilege if the plan lacks that leaf. The cast of a constant always needs it, because planning can run the check. So does a cast in a stored expression or an inlined function: tracking those skipped the privilege, because the plan has a cached copy.

**Cost:** None.

**Tests:** `test_unread_domain_cast_needs_execute`.
