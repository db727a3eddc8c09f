# Leads on commits, replication and storage

The independent model runs that tested release 0.2 left leads that they had not run. These are the ones that could lose data
or give a wrong verdict, and those on disks. "By reading" means that no run has tried the lead.

| Lead | Result |
|---|---|
| Recovery takes an expired id for an abort | [Fixed](bugs/commit-at-expiry.md) |
| One shard's 08007 hides another's refusal | [Fixed](bugs/unknown-outcome-keeps-locks.md) |
| A wall clock near 1970 expires all statuses | [Fixed](bugs/retention-clock.md) |
| A rolled-back check of a deferrable key allows write skew | No bug: its finder saw PostgreSQL 15 commit that history too |
| One run had a duplicate in a global unique index | Not reproduced. That run ignored errors of `CREATE UNIQUE INDEX`, and 79 schemas with a verified index had none |
| Early release is no mutex | [Fixed](bugs/row-lock-is-no-mutex.md) |
| Shards stay down after two original directories return | [Fixed](bugs/two-empty-workers.md); after a rebuild they [lost commits](bugs/original-directories-lose-later-commits.md), also fixed |
| A revived empty shard hangs | [It no longer revives](bugs/moved-shard-starts-again.md) |
| A restore goes undetected once its counters catch up | [Fixed](bugs/restored-etcd-repeats-epoch.md) |
| A replaced process and an uninformed replica are a majority | [Reproduced and fixed](bugs/replaced-worker-and-uninformed-replica.md) |
| Scans lose other read errors | [Fixed](bugs/corrupt-footer-truncates-scan.md) |
| Corrupt spilled index entries or key checks | [Fixed](bugs/temporary-files-lack-checksums.md) |
| A damaged MANIFEST opens an older state | [Fixed](bugs/manifest-tail-is-ambiguous.md) |
| Both saved maps can be lost | [Fixed](bugs/saved-map-is-overwritten.md) |
| The repair deletes an abandoned directory | [Reproduced and fixed](bugs/repair-deletes-abandoned-directory.md) |
| A worker opens an abandoned directory before its rejection | True, by reading: it adds a log segment and a MANIFEST, and deletes no row or entry |
| An unreadable saved map is never repaired | [Reproduced and fixed](bugs/unreadable-map-is-never-repaired.md) |
| A quota terminates a worker | [Reproduced and fixed](bugs/exceeded-quota-terminates-worker.md) |
| A writer waits on a deposed primary with a full disk | [Reproduced in the simulation and fixed](bugs/writer-waits-on-deposed-primary.md) |
| With two replicas, no corruption is repaired | [Fixed](bugs/corrupt-worker-blocks-restart.md), by reading |
| A transient EIO on two workers stops their shards | True, by reading. They keep their data, as UPG-3 requires, and the [manual](../docs/internals/replication.md#disk-format) has the way back |
| A takeover waits for a voter whose disk hangs | Refuted by reading: a shard that is not served for 3 s gets another primary |
| Two of a shard's three disks hang | Its statements [now get an error](bugs/primary-with-hung-disk-never-refuses.md), but after 11 s instead of 3 s |
| A `DELETE` uses up full disks | [Fixed](bugs/delete-exhausts-full-disks.md). One whose tombstones do not fit gets 53100, a known issue |
| A full disk ends the rebuild of an index after an upgrade | [Fixed](bugs/full-disk-ends-index-upgrade.md) |
| Hung reads cause no failover | Open, and a documented limit. It loses no data |

## Unexplained observations of early builds

| Observation | Result |
|---|---|
| K54: a function never returned after a restore of etcd | It matches [seed 5028010](controller.md#revisions-repeat), whose cause is fixed |
| K54: five stalls that were not traced | Not reproduced; a seed's schedule changes with the code. 450 seeds of the random and schema faults around 5028010, 7260043 and 8111133 pass |
| K55: shards refused after a wipe 0.15 s after another restart | No bug: a restarted replica is not current until it has caught up (P7) |
| K55: a worker exited with ENOSPC after space was freed | That build exited on any ENOSPC. The [last such append](bugs/exceeded-quota-terminates-worker.md) now waits too |
| K55: debug logging to a saturated disk delayed heartbeats | Reproduced with a full pipe as stderr, and unchanged: the event loop blocks in the write. The worker then counts as failed, and its shard kept accepting writes |
