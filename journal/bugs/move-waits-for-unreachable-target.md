# A move never ended if its primary could not reach the target

**Found by:** an independent model run that tested moves.

**Symptom:** The move stayed in `copying` until it was canceled, and kept its share of both workers' capacity.

**Cause:** The controller saw both workers as healthy, and the primary did not report the silence.

**Fix:** The primary reports a target that has not responded for 30 s, and the move rolls back with an error that names both workers.

**Cost:** None.

**Tests:** `MoveScenario.RollsBackWhenThePrimaryCannotReachTheTarget`.
