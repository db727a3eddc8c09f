# One coordinator's wrong clock deleted rows early

**Found by:** reading row expiry beside the lag of slots. No release had it.

**Cause:** A pass compared the rows with its coordinator's `now()`.

**Fix:** It uses the lower median of the wall clocks of the workers and coordinators, and needs at least two. The coordinators alone do not suffice, because a cluster can have one.

**Cost:** One request to each node per pass.

**Tests:** `test_one_wrong_clock_deletes_no_row`.
