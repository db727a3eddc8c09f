# A view gains a cast in each dump and restore

**Found by:** an independent model run that tested the clients.

**Symptom:** The argument of a function with an overload for a domain got one more cast in each dump, so the definitions of a source and its copy never became equal.

**Cause:** The cast that fixes the overload was added to an argument that already was that cast.

**Fix:** Such an argument gets no further cast.

**Cost:** None.

**Tests:** `test_view_definition_gains_cast_in_each_restore`.
