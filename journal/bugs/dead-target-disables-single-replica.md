# A dead move target disabled a shard with one replica

**Found by:** an independent model run that tested replication.

**Symptom:** The move stayed in `rolling back`, and the shard gave 40001 although its source ran.

**Cause:** The target was already a member, and only a serving primary changed the membership.

**Fix:** A primary that has served in its epoch removes a surplus member also without a majority, and reverts
an uncommitted addition. If the source restarts first, the target must return or be abandoned.

**Cost:** The shard refuses for the 10 s until the rollback.

**Tests:** `test_dead_move_target_disables_single_replica` in tests/integration/moves/test_move_completion.py.
