# An array of a domain lost its type beside other values

**Found by:** a model run that tested type changes, and then by comparing `pg_typeof` of 1,825 generated expressions with PostgreSQL, of which 477 differed.

**Symptom:** `to_units((coalesce(prices, '{1}'))[1])` called the overload for `int` instead of that for the domain. The same held for `CASE`, `UNION`, `VALUES`, `ARRAY`, `NULLIF`, `||`,
`array_append` with a literal, `anycompatible` parameters, and the default of `lag`.

**Cause:** The common type treated an array of a domain like a domain, which gives way to its base type. In PostgreSQL it is an ordinary type, so the first one remains.
Built-in and stored functions had separate rules for polymorphic domains, and operators had none.

**Fix:** `select_common_type` keeps the first array's domain, and `PolymorphicDomains` derives the domain of all polymorphic calls from it.

**Cost:** Stored definitions get the new type too. One that calls a single overload keeps it, because it sees only its own functions.

**Tests:** `test_mixed_branches_keep_domain`, `mixed_domains.sql`.
