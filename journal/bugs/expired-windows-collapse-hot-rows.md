# One slow machine made hot rows collapse

**Found by:** a run of the skewed mix on 102 workers.

**Symptom:** nearly all connections waited for row locks for over 20 s, on idle workers.

**Cause:** transactions whose speculation had lasted 500 ms ran again under exclusive locks, whose queues delayed further transactions by as much. [hot-row-convoys](../hot-row-convoys.md) has the measurements.

**Fix:** such a transaction speculates in up to three runs. Each run starts its timeouts again, so a session with one below 5 s keeps the single run.
A first version kept the deadline of `statement_timeout` across the runs. An independent model run showed that it canceled statements which are fast enough by themselves, so it is undone.

**Cost:** a transaction that always takes over 500 ms after a hot increment loses up to 1.5 s, once in 17 calls.

**Tests:** `HiddenSpeculation.OneExpiredWindowCausesNoExclusiveLock`, `SlowTransactionEndsWithTheExclusiveLock`, `ShortStatementTimeoutAllowsOneRerun` and `AbortedRunDoesNotCountTowardStatementTimeout`.
