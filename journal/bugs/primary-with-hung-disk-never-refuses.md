# A shard whose majority had hung disks never refused

**Found by:** a model run that reviewed the [fix of ANALYZE](analyze-misses-rows-of-large-commit.md), and then a run of other statements under the same fault.

**Symptom:** With two of three disks hung, `ANALYZE` and `VACUUM` waited until their `statement_timeout`. An `INSERT` into several shards had no answer after 85 s, despite a timeout of 25 s.

**Cause:** A follower answers heartbeats without a sync, and a primary always counted itself. So it kept its majority and committed nothing. The
controller suspects only one of three workers at a time, and every wait for the log ends only when the primary stops. `ANALYZE` had hidden that with a timeout of its own.
`VACUUM` waited for the disk of every live worker.

**Fix:** Each replica reports how long its log has finished no sync, counted in ticks. It is no part of a majority after 8 s. A rule of 2 s plus four times
the shortest stall among the replicas was dropped: it stops a healthy shard as soon as one replica finishes a slow sync before the others.
Counting only the primary's own disk failed the tests. After 10 s, a worker also fails
its `VACUUM` and `ANALYZE` requests, which can be blocked in a read. The client gets a warning.

**Cost:** Such a stall aborts the shard's open transactions, which used to wait.

**Limit:** A statement that arrives as the disks hang gets its error after about 11 s, not within the 3 s of REP-2: 8 s until the primary stops, and 3 s of waiting for a failover.

**Tests:** `test_primary_with_hung_disk_never_refuses`, which passes with a timeout of 12 s and is an expected failure with 3 s, and `test_maintenance_waits_for_hung_disks`.
