# A stream delayed its coordinator's shutdown

**Found by:** a test of the project.

**Symptom:** After SIGTERM, a coordinator with a stream exited 10 s later, and the client got no 57P01.

**Cause:** A stopping server waits for running statements, and `START_REPLICATION` never ends.

**Fix:** The shutdown terminates streaming sessions.

**Cost:** None.

**Tests:** `test_stream_delays_coordinator_shutdown`.
