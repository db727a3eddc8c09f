# Parallel COPY statements exceeded the memory budget

**Found by:** an independent model run that tested memory accounting.

**Symptom:** 16 `COPY` statements with lines of 4 KiB took a 256 MiB coordinator to 460 MiB.

**Cause:** Each had three requests of 4 MiB in flight, which were not charged.

**Fix:** An insert reserves their memory if two thirds of the share stay free. Otherwise it sends
requests of 256 KiB.

**Cost:** More requests while memory is low. The small requests and the queued input are not charged.

**Tests:** `test_parallel_copies_stay_near_the_budget` in
tests/integration/resources/test_memory_refusals.py.
