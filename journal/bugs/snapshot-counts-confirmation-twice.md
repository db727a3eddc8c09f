# A snapshot counted the wait for followers twice

**Found by:** an independent model run that tested [the fix for stopped clocks](stopped-clock-breaks-snapshot-order.md). No release has the bug.

**Symptom:** At a round trip of 20 ms between workers, a scan and the commits beside it took 101 ms. At 550 ms, the scan gave 40001.

**Cause:** A worker read its end time before it waited for its followers. The coordinator counted that wait both between the rounds and as transit time, and asked for longer acknowledgement delays.

**Fix:** The worker reads the time just before its response. The same statements take 60 ms, and the scan succeeds at 550 ms.

**Cost:** None.

**Tests:** `SnapshotDuration.CountsTheWaitForFollowersOnce`.
