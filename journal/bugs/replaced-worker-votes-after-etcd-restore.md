# A replaced worker process votes after a restore of etcd

**Found by:** an independent model run that tested commits, replication and recovery under faults.

**How it showed:** A paused worker was replaced under its name. The new process and a second worker committed 20 rows
and crashed, and etcd was restored to before the replacement. The old process resumed and formed a majority with the
lagging third replica. The rows were lost.

**Cause:** The restored record has the token of the old process, which has never restarted and so votes as current.
`recover_outdated_metadata` adopts no incarnations from the maps of the workers.

**Fix:** Open.

**Test:** `test_replaced_worker_votes_after_etcd_restore` in
tests/reproductions/lost_data/test_outdated_node_records.py.
