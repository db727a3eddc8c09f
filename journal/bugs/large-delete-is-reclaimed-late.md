# The space of a large `DELETE` returns after more than two minutes (B83, open)

**Found by:** the list of known bugs.

**Symptom:** After deleting 7.5 of 15 million rows, the files took 180 s or more to shrink. Release 0.7 needed between 105 and 120 s and 321 CPU seconds, in one run at a load of 60.

**Cause:** The time is mostly CPU time, and grows with the rows: deleting 4 million took 80 s and 144 CPU seconds. Each replica first merges the spill and compacts the tombstones, then
rewrites the files on one thread. So a large enough table exceeds any fixed time. In the larger run, the workers were also nearly idle for about 20 s, probably because
the outputs of RocksDB's compactions must be 30 s old, like new writes.

**Fix:** None. An attempt dropped that age when no newer timestamp had reached a file for 30 s. With 4 million deleted rows it took 70 s against 80 s, sampled every 10 s in one pair of
development builds at a load of 150. Neither run had an idle period, so the difference is no evidence of a gain, and the change was dropped. It could save at most 30 s.

**Tests:** `test_large_delete_is_reclaimed_late`, whose result depends on the machine. It accepts a pass, and passed its one run with release 0.7, at a load of 120.
