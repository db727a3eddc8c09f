# A corruption test sometimes damaged a block that nobody read

**Found by:** a run of the test suite on a loaded machine.

**Symptom:** `test_corrupt_table_file_stops_the_worker_and_is_repaired` found the worker still running. Its answers were right.

**Cause:** The test overwrote one block of each table file just after its load. In the one failure among 80 further runs,
a compaction's inputs and output both existed, so that block had been read before it was overwritten.

**Fix:** The test runs `VACUUM FULL` first, which leaves one new file. Its assertions are unchanged, and the worker stopped in 198 of 198 runs.

**Tests:** that test.
