# One broken link prevents the failover of another worker

**Found by:** an independent model run that tested membership leases and failure detection.

**Symptom:** One of two coordinators could not reach a worker. A second worker then kept its primaries for
the 20 s tested, although its disk hung or no coordinator reached it, and writes stopped. Release 0.2 fails
over.

**Cause:** One coordinator's report makes the healthy worker suspected. That uses up the limit of suspected
workers, which is one below eight workers.

**Fix:** Open.

**Tests:** `test_broken_link_blocks_failover` in tests/reproductions.
