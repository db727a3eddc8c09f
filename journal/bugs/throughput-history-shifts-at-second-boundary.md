# The throughput history shifted by one second

**Found by:** an independent model run that read the console's tests for races.

**Symptom:** Now and then, `tessera_throughput` gave each second's counts and `is_complete` to the second before it.

**Cause:** Coordinators report the age of each second. The requester subtracted it from the second in which it had sent
the request, although the response could be made in the next one.

**Fix:** The requester asks once more if the second has changed meanwhile. Responses that take about a second can still
be shifted.

**Cost:** One more round of requests for such a query.

**Tests:** `test_throughput_history_shifts_at_second_boundary`.
