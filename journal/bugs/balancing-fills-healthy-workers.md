# Balancing for disk space filled healthy workers

**Found by:** an independent model run that tested the core under faults.

**Symptom:** One worker was full. Automatic balancing copied its replicas to others, which fell below their own reserve, and 40% of the writes got 53100.

**Cause:** The controller required 512 MiB of free space, but a worker also reserves up to several GiB for its compactions.

**Fix:** A worker reports its free space without that reserve.

**Cost:** A move to a nearly full worker is refused earlier.

**Tests:** `MoveScenario.RefusesATargetWhoseCompactionsNeedItsFreeSpace`.
