# One full disk refuses writes beside a dead replica (open)

**Found by:** an independent model run that tested the operator's tools.

**Symptom:** With one of three disks full and another replica down, writes get 53100. DISK-2 says that a shard works with one full replica.

**Cause:** A write needs a majority of replicas that are running and have space.

**Failed attempt:** The dead replica counted as having space. With 16 MiB free, 13 inserts of 1 MB then succeeded, and the next gave 08007. The full
replica had stopped, so the shard had no majority: `SELECT`, `DELETE` and `TRUNCATE` gave 40001, and nothing could free space. With the refusal, all three work. So it stays, and the manual names it.

**Tests:** `test_one_full_disk_fails_writes_beside_dead_replica`, an expected failure.
