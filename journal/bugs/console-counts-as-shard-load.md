# The console made shard 0 the hottest shard

**Found by:** an independent model run that tested the console in a browser.

**Symptom:** With two consoles beside 500 transactions/s, shard 0 led the hottest shards. An ordinary role's list of statements had only hidden rows.

**Cause:** Each console request opens a session and reads the catalog, and these reads counted as load. Hidden statements were ranked like the role's own.

**Fix:** Reads of the catalog without locks are not counted. Hidden statements are listed last.

**Cost:** `tessera_shards` and the balancer do not see an application's catalog reads either.

**Tests:** `test_console_queries_are_no_shard_load`, `test_own_statements_precede_hidden_ones`.
