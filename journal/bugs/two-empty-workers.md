# Two empty workers lost commits silently

**Found by:** a reading of the code, and reproduced by an independent model run that tested the known bugs.

**Symptom:** Two workers started with empty directories under their old names while the third lagged. All 40
rows were gone, their 20 commits were `aborted`, and `admin wait` succeeded. With the original disks back, the
shards stayed down.

**Cause:** A takeover accepted the votes of all members, however many had lost their logs. It could not tell
them from the members of a new shard.

**Fix:** The map records that a shard has served with all replicas caught up, and a replica records that it
has not caught up since its log was empty. A majority of such replicas makes the shard refuse until a disk
returns or a worker is abandoned. A directory id in etcd was rejected: it does not say which shards have
caught up since. An independent model run then found the
flag missing after an upgrade, and from saved maps; older shards now get it, and workers save it. Two older disk images are
[another bug](original-directories-lose-later-commits.md).

**Cost:** A shard whose only replica is empty now refuses instead of starting again without rows. A new
cluster writes each shard record once more.

**Tests:** `LostMember.EmptyMajority*`, `LostMember.EmptyReplicasDoNotStartANewShard` and
tests/integration/recovery/test_empty_workers.py.
