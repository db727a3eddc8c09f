# The rerun of a speculating transaction discarded a cancel request

**Found by:** a review during the [final check](../final-check.md), and then a simulation.

**Symptom:** A `CALL` kept waiting for a lock after its cancel request.

**Cause:** The timeout of a hidden window cancels the statement with the error that causes a rerun, and a statement kept only its first cancellation.
A request in the same iteration of the event loop was lost.

**Fix:** Any other cancellation replaces that of a rerun.

**Test:** `HiddenSpeculation.CancelDirectlyAfterTheWindowTimeoutEndsTheCall`.
