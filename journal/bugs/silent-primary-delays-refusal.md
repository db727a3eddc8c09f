# A silent primary that could not fail over delayed 40001 by up to 7 s

**Found by:** a model's reading of the snapshot round, and then a run of 24 kinds of statement beside a paused worker without controllers.

**Symptom:** REP-2 promises 40001 within 3 s. Right after the pause, a read by key took 6.3 s and one of all shards 7.3 s. Five seconds later they took 3.6 and 4.6 s.

**Cause:** The 3 s started after the first failed attempt, which itself took up to 3.5 s on an open connection and 1 s on a new one. The last
attempt could start just before the deadline. A snapshot's round of all clocks added one more attempt.

**Fix:** The time for which an attempt has waited for a worker that is still the primary counts. An attempt that would end after the deadline starts
only if the map changes. A caller closes a silent connection after exactly 3 s, instead of at the next keepalive tick.

**Cost:** A statement gets 40001 where a failover after 3 to 7 s would have let it succeed.

**Not changed:** A commit that was in flight still asks for its outcome for 3 s more before it gives 08007. `tessera_check_replicas()` retries for 10 s.

**Tests:** `UnreachablePrimary.ReadsFailWithinThreeSeconds`.
