# An outage or a clock step expired transaction statuses

**Found by** a model run that compared the documented limits with the promise of a final verdict.

**Symptom.** After an outage longer than the retention period, or a forward step of one worker's wall clock, the status
of a transaction that had just committed became NULL within two rounds of expiry.

**Cause.** The cutoff was the wall clock minus the period. That unsigned subtraction could also wrap around.

**Fix.** `RetentionClock` measures the monotonic time for which a primary has served rounds of expiry, starting from the
newest timestamp in its log. Starting from zero would never expire anything on workers that restart daily. A clock
step still counts if the shard commits after it and then gets a new primary.

**Cost.** Statuses stay longer by the length of an outage.

**Test.** `DecisionRetention.*`.
