# ANALYZE ignored a coordinator whose sample had failed (B82)

**Found by:** the list of known bugs.

**Symptom:** `ANALYZE` succeeded silently, and one coordinator lacked the statistics.

**Cause:** One successful coordinator counted for all.

**Fix:** The others are asked up to twice more. If one still fails, a warning says so. An error would fail `ANALYZE` in every partition, although a coordinator samples again when it needs to.

**Cost:** `ANALYZE` can take three receive timeouts instead of one.

**Tests:** `UnreachableCoordinator.AnalyzeRepeatsItsFailedSample`.
