# `tessera bench load` failed in a failover (K50)

**Found by:** a model run that measured a [fleet](../fleet.md).

**Symptom:** The controller suspected three workers of a new cluster of 40, and the load failed in `create_distributed_table`. The error was not kept.

**Cause:** A failover gives 40001 to a statement with locks on the shard, and the load repeated no statement. Why the probes of those workers
were late is unknown, and was not reproduced.

**Fix:** Both loads repeat a statement after 40001 or 40P01.

**Cost:** A load without a majority fails later.

**Tests:** `test_load_repeats_a_statement_after_40001`.
