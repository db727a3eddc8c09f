# A disk with no byte left could not free a dropped table

**Found by:** a comparison of the documented limits with the promises (K26).

**Symptom:** Another program filled all three disks. `DROP TABLE` committed, but its files were still there after 60 s.
With 2 MiB left, they were freed.

**Cause:** Freeing table files takes a flush and a write to the MANIFEST.

**Fix:** A worker allocates a quarter of its reserve, at most 256 MiB and the size of its table files, as an unnamed
file. Each write that gets ENOSPC releases 1 MiB of it. A program that keeps writing can take that too, and so can the
entries of a lone full follower. That worker then waits for space while the other replicas serve; [refusing
entries](../space-reclamation.md#a-full-disk) deadlocks.

**Cost:** Other programs cannot use that space.

**Tests:** `test_dropped_table_frees_disks_without_any_space`.
