# Slow commits starved snapshots

**Found by:** an independent model run that tested the recent changes to commits, locks and snapshots.

**How it showed:** With syncs of 700 ms and 8 writers, a read-only transaction took 22 s or got 40001. No release had
this bug; it came with [delayed acknowledgements](snapshot-has-later-commit-without-earlier.md).

**Cause:** The first round's wait for prepared transactions counted against the delay, and every attempt waited for new
ones.

**Fix:** After an attempt of over 50 ms, later ones only read the clocks of all available shards.

**Cost:** Those attempts also ask shards that the statement does not read.

**Tests:** `test_slow_commits_starve_snapshots`.
