# A restarted coordinator's first write failed with 40001

**Found by** `test_lock_table_blocks_reader_on_restarted_coordinator`, which failed once on a busy machine.

**Symptom.** "could not allocate an id: shard 0 has not granted an id block", with every node up.

**Cause.** A coordinator accepted sessions once it had the shard map. Its first id block takes a log sync more, and
the allocation of an id cannot wait.

**Fix.** A login waits for that block. Refusing it would have blocked reads while shard 0 is down.

**Cost.** A login to a coordinator without a block takes up to 3 s longer, unless shard 0 is known to lack a majority.

**Test.** `IdBlocks.FirstWriteOnARestartedCoordinatorSucceeds`.
