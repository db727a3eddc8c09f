# The slot of a JDBC client that had confirmed everything was invalidated

**Found by:** an independent model run that tested clients.

**Symptom:** While its publication had no changes, a connected client's slot exceeded the lag limit: after 30 s on a low disk, and otherwise after a day.

**Cause:** Only confirmations advance a slot, and JDBC does not pass keepalives to the application.

**Fix:** A client that has confirmed all commits, and reports a later keepalive only as received, gets an empty transaction after 15 s. PostgreSQL 14 sends such transactions too.
Advancing the slot without a confirmation would skip changes for a client that later names other publications.

**Cost:** Such clients see a `Begin` and a `Commit` every 15 s.

**Tests:** `ChangeStream.SlotAdvancesForAClientThatConfirmsOnlyCommits`.
