# A move never ended after an abandonment

**Found by:** an independent model run that tested the operator's tools.

**Symptom:** It could not be canceled, and blocked the replacement of the abandoned replicas.

**Cause:** Its last step needed a caught-up majority, counting the abandoned replicas.

**Fix:** They no longer count.

**Cost:** The shard can have one replica between that move and the replacement.

**Tests:** `test_move_blocks_replacement_after_abandon` in tests/integration/recovery/test_operator_runbooks.py.
