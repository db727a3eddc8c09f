# Probes could take over 10 s to detect a worker that was mostly stopped

**Found by:** the failover simulation, in 1 to 3 of 30 seeds.

**Symptom:** A worker that was stopped for 80 of every 100 ms kept its primaries for 11.6 s.

**Cause:** Probes every 50 ms kept their phase. One was answered at once and the other waited 30 ms, which is barely
above the limit of the mean.

**Fix:** After a slow response, the interval starts at that response.

**Cost:** None.

**Tests:** `Failover.DemotesAWorkerThatIsStoppedMostOfTheTime`.
