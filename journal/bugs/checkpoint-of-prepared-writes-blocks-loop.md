# A checkpoint of large prepared writes blocks the event loop (K30, open)

**Found by:** a model run that reproduced the documented limits.

**Symptom:** With four transactions of 50 MB in doubt, one read of another table took 1.1 to 1.6 s, two minutes after a checkpoint had started. No statement failed.

**Cause:** Prepared writes are part of a replica's checkpoint, and its event loop copies them three times in one step.

**Attempt:** Lending the write sets to the saved state removed the first copy. The stall fell from 1.63 to 0.98 s in concurrent runs, which is no fix, so the change
was dropped. Storing each prepared chunk as a record of its own would change the disk format and the shard copy, and was not tried.

**Tests:** `test_checkpoint_of_prepared_writes_blocks_event_loop`, an expected failure.
