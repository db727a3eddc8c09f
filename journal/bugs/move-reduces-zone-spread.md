# A move left two replicas in one zone

**Found by:** an independent model run that tested replication.

**Symptom:** `tessera_move_shard` reduced three zones to two.

**Cause:** It always removed the old primary's replica.

**Fix:** It removes another one if that keeps more zones.

**Cost:** The old primary can stay a follower.

**Tests:** `test_move_reduces_zone_spread` in tests/integration/moves/test_move_completion.py.
