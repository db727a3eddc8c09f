# `abandon` accepts the only worker that has a shard's data

**Found by:** an independent model run that tested the operator's tools.

**How it showed:** Two workers were abandoned and started again with empty directories. The third crashed while they
copied. `tessera admin abandon` accepted it, after which its intact directory was refused and the shard stayed
unavailable.

**Cause:** `readmit_abandoned_workers` clears `is_abandoned` before the copy has ended, and `abandon_worker` counts each
placed worker without that flag as a replica.

**Fix:** Open.

**Test:** `test_abandon_accepts_last_replica` in tests/reproductions/lost_data/test_operator_runbooks.py.
