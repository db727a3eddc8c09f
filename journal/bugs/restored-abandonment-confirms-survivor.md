# A restored abandonment let one old replica serve

**Found by:** an independent model run that attacked the fix for restored metadata.

**Symptom:** etcd and the survivor's disk returned to images from during an abandonment, while the rebuilt
workers were cut off from the controllers. A count gave 0 for 20.

**Cause:** The restored flags made one report a quorum.

**Fix:** A minority confirms a shard only if a replica was abandoned during the leader's term.

**Cost:** While a shard runs on a minority, a restart of that worker in a later term needs another `abandon`.

**Tests:** `test_restored_survivor_confirms_alone` in tests/integration/recovery/test_lost_majorities.py.
