# An `IMMUTABLE` function in `USING` for the distribution column ran twice for each row

**Found by:** the list of known bugs. It is a regression of 0.7.

**Symptom:** Each of its notices was repeated. If it was not really immutable, the manifest listed rows on other shards than the table had them.

**Cause:** The target and [the manifest](rewrite-repeats-work-for-functions.md) each evaluated the conversion.

**Fix:** If the conversion calls a stored function that is not inlined, the manifest is loaded first. The target's load joins it with the source, and takes the distribution value from it.

**Cost:** That join runs on the coordinator.

**Tests:** `test_immutable_conversion_of_distribution_column_runs_once`, and the case `KeyFromMisdeclaredFunction` of `LostRewrite`.
