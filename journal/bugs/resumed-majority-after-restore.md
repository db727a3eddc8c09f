# Two abandoned workers resumed after a restore of etcd

**Found by:** a review of the fix for [replaced processes](replaced-worker-and-uninformed-replica.md).

**Symptom:** Two paused workers were abandoned, and the third committed 20 rows. All other nodes died, etcd was restored from
before the abandonment, and the two resumed. A count gave 0.

**Cause:** They were a majority that knew nothing newer than the restored metadata, so they confirmed the shard. Their
primary also kept running for the new coordinators.

**Fix:** The evidence is their own clocks. An abandonment needs 3 s of silence, so a worker whose heartbeat loop has
skipped 2.5 s reports that until the leader has confirmed some shard. A confirming majority needs one worker that does not.
Meanwhile the worker refuses the membership lease to coordinators that it did not know before the pause, and a status lookup
now needs that lease too. A coordinator that ran during the pause would have learned of the abandonment.
The restored leader can send such workers high map versions, so abandoned data is now also recognized by its incarnation.

A new epoch for such a shard was rejected: a stall of one host would then stop a degraded cluster that had been serving.
The identity of etcd shows nothing, because a copy of its directory keeps its cluster and member ids.

**Still open:** workers that are abandoned while they run behind a partition, against the assumption that abandoned machines
are off. No fix is possible under REP-6. What the two observe is what they would observe if the third worker, etcd and the
controllers had crashed. They must then keep committing for a coordinator on their side, while the abandonment lets
the third commit alone. After the restore, no running node can tell the two runs apart either, and waiting for
the third worker would break REP-4 after the loss of a machine that also ran the only controller.

**Cost:** If all running workers are paused while a third replica is down and a controller restarts or is down, new coordinators
and new primaries wait until that replica returns or is abandoned.

**Tests:** `test_replaced_majority_loses_commits`, whose case `partition` is an expected failure, and
`test_resumed_majority_serves`. The former used to demand the rows while their only replica was down. It now demands 40001,
and all rows after that replica's return.
`test_replaced_worker_and_uninformed_replica_lose_commits` looks the same to the resumed workers, so it now accepts 40001
until the third is back.
