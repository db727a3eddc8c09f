# A committed autocommit write ended with 57P01

Found by an independent model run that tested the core.

**Symptom.** A session was terminated while the large result of its committed `UPDATE ... RETURNING` was unread. It sent 57P01 instead of ReadyForQuery, which drivers report as the statement's error.

**Cause.** The protocol layer flushed a full output buffer between Execute and Sync, and the [fix for terminated pipelines](terminated-pipeline-commits.md) interrupts that flush.

**Fix.** A Sync that has arrived is handled before the flush, so the termination follows ReadyForQuery.

**Cost.** None.

**Tests.** `test_termination_hides_commit` in tests/integration/protocol/test_pipelines.py.
