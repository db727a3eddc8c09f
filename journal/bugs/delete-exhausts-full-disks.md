# A DELETE on full disks takes their last bytes, and writes never resume

**Found by:** an independent model run that tested replication and disks.

**Symptom:** Inserts into a table with a global index had stopped with 53100 on three disks of 300
MiB. `DELETE FROM` that table took every disk to 0 bytes. Writes still failed 150 s later, and
`DROP TABLE` hung.

**Cause:** Deletions were exempt from the space check without a bound, although the tombstone of an
index entry is as large as the entry. Their files also started a compaction, which could remove
nothing yet because its horizon preceded the commit. At ENOSPC it waited, and so held both its
outputs and the inputs that a later compaction would have shrunk.

**Fix:**

- A compaction that gets ENOSPC after the ballast is gone is canceled, and its outputs are deleted.
  Automatic compactions then pause until `GarbageCompactor` has run.
- From then until level 0 shrinks, writers wait for compactions only at 512 files. With the
  cancellation alone, the `DELETE` hung.
- If a compaction of `GarbageCompactor` is canceled too, it rewrites single files of the lower
  levels, and looks up each version in the whole store to find the shadowed ones.
- A transaction that has spilled gets 53100 for further deletions when the stored spills could not
  be merged in the free space of the primary or of a majority. The outputs of running compactions
  count as free.

**Cost:** A `DELETE` whose tombstones do not fit is refused and must be split. A compaction that
cannot fit is tried again every 10 to 40 s, and each attempt can delay writes for about a second.
Reads slow down while level 0 grows. `VACUUM FULL` without space returns instead of waiting.

**Failed attempt** to keep DISK-2 for such a `DELETE`: with the other three changes in place, the refusal was removed again.
Deleting 250,000 indexed rows with 8 MiB free then hung until its `statement_timeout` of 60 s. Until the commit, the old rows
must stay for a rollback and for readers, so nothing that the statement frees can pay for its tombstones. A fix needs a reserve
as large as the keys of the biggest table and its indexes, which was not built. `test_large_delete_fails_on_full_disks` is an
expected failure.

**Tests:** `test_compaction_without_space_is_canceled` and
`test_delete_that_exceeds_the_free_space_is_refused` in tests/integration/storage/test_disk_space.py.
