# A restored cluster gave wrong verdicts for the source's transactions

**Found by:** an independent model run that tested the operator's tools.

**Symptom:** After a restore, lookups returned `aborted` for payments that the backup had, so the retry recipe paid
again. Later they returned `committed` for payments that it lacked.

**Cause:** Every cluster allocates ids from block 1, so the new one took the source's ids for its own.

**Fix:** The manifest records an id of the source. The restore asks the controller to skip all blocks up to 2,048
beyond it, plus a random number below 1,024. That bound is part of the cluster map: coordinators allocate above it, and
return NULL below it without asking a shard. An older backup counts from block 0.
Workers save each map that changes the bound. At first they did not, and a review found that a crash with a loss of etcd forgot it.

A first block that depends on the time would also cover `pg_restore`. It was not chosen because every id would
then exceed 2^53, where JavaScript numbers lose precision.

A random first block below 514 was built, with a random offset from which a cluster uses half of each block. With it,
`test_new_cluster_gives_verdict_for_foreign_id`, then an expected failure, passed. It was left out because the new ids change the simulation's schedule, and
`Failover.HungDiskHasPriorityOverABrokenLink` then gets 08007 where it expects 40001. With the old ids, 2 of 30 seeds do so too.

It was built again, with a random first block up to 513 and a random offset in each coordinator's first block. The 08007 proved to be right.
It showed in 1 of 40 seeds, in a transaction whose two accounts were on one shard, so that its last statement also committed. The followers synced that commit,
the primary with the hung disk never answered, and the new primary reported `committed`. The statement's result was lost, and 40001 would have made the client pay
twice. The first guess, that the broken link hid the new primary, was wrong. The test now accepts 08007 only for a single-shard transaction that has committed.

The random start left a much larger hole: half of all foreign ids lie above the cluster's blocks, only shard 0 rejected those, and the lookup ignored
shard 0 after 100 ms. The home shard then answered `aborted`. A block that the coordinator has not heard of now needs shard 0's answer.

The chance of 1 in 512 per block cannot become negligible below 2^53. That range has 2^40 ids, of which a cluster with 10,000 transactions/s
uses 2^30 within one retention period. A logged end of each block's used part would remove only the share of the restarts. A start among 2^20 blocks
gives 1 in a million, but a client that parses an id as a double then loses its home shard, and gets `aborted` for its own commit.

**Cost:** A restore needs a controller, and ids can exceed 2^53 from a cluster's second restore on. Lookups in the new
cluster before the restore has begun are wrong with a probability of 1 in 512 per restart of a coordinator, so after `pg_restore` the operator should call
`tessera_skip_xact_ids`. Two clusters that are restored from one backup share a block with a probability of about 1 in
1,024 for each block that they use.

**Tests:** `test_restored_cluster_gives_wrong_verdicts` and `test_etcd_loss_forgets_skipped_ids`.
