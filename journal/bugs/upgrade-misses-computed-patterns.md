# An upgrade kept indexes over computed patterns

**Found by:** an independent model run that tested upgrades from release 0.5.

**Symptom:** After the upgrade, an index on `s !~ p`, `s ~ btrim(p)`, `substring(s FROM p)`, `s SIMILAR TO p` or a function with a computed pattern kept the entries of the old character classes. Reads missed rows, and a unique index accepted duplicates. No release had this bug.

**Cause:** The upgrade searched the index's text for a few substrings that indicate a pattern, and kept the index if it found none.

**Fix:** The default is now a rebuild. An index is kept only if each word of its expressions is on a list of syntax, operators and built-in functions that use no regular expression.

**Cost:** An upgrade from 0.5 also rebuilds the indexes that call a stored function or a built-in one that is not listed. `lower`, `upper`, arithmetic, casts and JSON fields need no rebuild.

**Tests:** `RelationDescriptor.OutdatesEarlierIndexesWithCharacterClasses`.
