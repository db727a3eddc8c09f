# One slow machine made hot rows collapse, and reruns restarted statement_timeout

**Found by:** a run of the skewed mix on 102 workers. An independent model run that listed the promises had noted the timeout (W9).

**Symptom:** nearly all connections waited for row locks for over 20 s, on idle workers.

**Cause:** transactions whose speculation had lasted 500 ms ran again under exclusive locks, whose queues delayed further transactions by as much. [hot-row-convoys](../hot-row-convoys.md) has the measurements.

**Fix:** such a transaction speculates in up to three runs. The aborted statement keeps its `statement_timeout` deadline.

**Cost:** a transaction that always takes over 500 ms after a hot increment loses up to 1.5 s, once in 17 calls.

**Tests:** `HiddenSpeculation.OneExpiredWindowCausesNoExclusiveLock`, `SlowTransactionEndsWithTheExclusiveLock` and `StatementTimeoutSpansTheRuns`.
