# The console showed serving shards as unavailable without controllers

**Found by:** an independent model run that tested the console.

**Symptom:** Two paused workers resumed while no controller led. Their shards served, but the console named them as unavailable.

**Cause:** A probe could only turn a live node into a dead one, and the last controller's verdict on each majority still counted.

**Fix:** A node that answers its probe counts as alive, and is labelled "unconfirmed". The old verdict is ignored for its shards.

**Cost:** Without a controller, the console does not name a shard that has such a replica and still needs a controller.

**Tests:** `test_resumed_workers_count_as_dead_without_controllers`.
