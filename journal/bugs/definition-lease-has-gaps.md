# The lease of cached definitions ignored clock rates and background transactions

**Found by:** reading the code. Neither case has been seen in a result.

**Symptom:** A coordinator that was cut off could use a former definition after the commit of its change: for up to 0.1 s if its clock ran slower, and for up to 1 s if a repair had made the change.

**Cause:** The lease and the wait for it both lasted 1 s, although clock rates can differ by 10%. Only a client's commit announced its changes.

**Fix:** The lease lasts 0.9 s, and so does the confirmation of the roles. `try_in_new_session` announces its changes like a client's commit, except the removal of a temporary schema, which no other session uses.
The steps of concurrent index commands need no announcement: they only replace a table under its name, which the shards check.

**Cost:** A loop renews its lease every 0.45 s instead of every 0.5 s.

**Tests:** `AbandonmentRepair.AnnouncesTheChangeOfASequence`. The margin has no test, because the simulation's monotonic clocks have one rate.
