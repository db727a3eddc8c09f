# A restored etcd gave one epoch to two primaries

**Found by:** a reading of the code, and reproduced by an independent model run that tested the known bugs.

**Symptom:** etcd was restored to before a failover while the controllers reached only the old primary. Both
primaries committed in the same epoch, one aborted, the replicas diverged and acknowledged rows were lost. No
controller noticed the restore.

**Cause:** The leader waited 1.5 s for reports and then trusted its counters. A replica voted for any takeover
of its epoch. A restore was detected only while the nodes' counters were above the restored ones, and those
catch up.

**Fix:** A replica logs its vote and gives one per epoch. A takeover waits until a quorum of the shard has
reported during the leader's term. Maps carry the tokens of the terms that wrote them, so a restore is
detected by identity. A plain majority of reports was rejected: a deposed primary and an emptied replica are a
majority that has forgotten the failover. Such a process now accepts no entries until the shard is confirmed.
Holding back all changes until every shard is confirmed was rejected too, since one dead shard would stop all
failovers.

**Cost:** A follower can need one more sync in a takeover, and a new leader one more round trip. After a
change of the leader, a worker that restarts while another replica is down no longer restores the shard's
majority; the missing one must return or be abandoned. Log records, checkpoints and the metadata have new
optional fields. The heartbeat and replication protocols are at version 2.

**Tests:** `RestoredMetadata.*` and `OutdatedMap.*` in the simulation, with mutations, and
tests/integration/recovery/test_restored_etcd.py.
