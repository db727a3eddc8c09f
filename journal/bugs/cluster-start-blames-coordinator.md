# `cluster start` names a coordinator when replicas have lost their data

**Found by:** an independent model run that tested replication and disks.

**Symptom:** With two outdated worker directories, `cluster start` failed with "coordinator-1 does
not have the current shard map". The cause was only in the logs.

**Cause:** The command reported the first unmet condition, and checked coordinators first. A
coordinator is not ready until a shard has given it an id block.

**Fix:** It checks workers, then shards, then coordinators. The timeout's message also quotes the
last error of each worker that the command has started.

**Cost:** None.

**Tests:** `test_start_names_lost_replicas` in tests/integration/deployment/test_cluster_command.py.
