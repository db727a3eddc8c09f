# A type change with a stored function took more time and space than in 0.6

**Found by:** an independent model run that tested the repair after an abandonment.

**Symptom:** A function in `USING` that ran a query took four times the CPU time. An `IMMUTABLE` one for the distribution column needed space for a third copy of the table.

**Cause:** To record all routines, a rewrite disabled the session's cached plans. It also took each call of a stored function for one that is not immutable, so its manifest had whole rows.

**Fix:** A rewrite has its own `NameScope`, so it uses only the plans that it has made. A function's declared volatility selects the manifest.

**Cost:** That function ran [twice for each row](immutable-conversion-runs-twice.md). Any other for the distribution column still needs the third copy.

**Tests:** The run's scripts. The cases `DroppedFunctions` and `KeyFromImmutableFunction` of `LostRewrite` check the results.
`RewriteCost.*` measures the written bytes. The cached plans have no test, because only the CPU time shows them.
