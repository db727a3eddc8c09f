# A printed CASE or COALESCE lost its domain

**Found by:** an independent model run that tested type changes. For a simple `CASE`, c2afc71f had introduced it.

**Symptom:** `to_units(coalesce(sale_price, price))` had overloads for a domain and its base type. After a restore or a type change it called the other one, so a generated column stored 500 instead of 5.
A type change also gave 0A000 for a `CASE` of rows.

**Cause:** The deparser cast each branch, and each element of an `ARRAY`, to the base type.

**Fix:** One function prints all branches. It keeps the result's domain, and gives an anonymous record no type.

**Cost:** None. An earlier backup has the casts, which cannot be told from a user's own.

**Tests:** `test_printed_branches_keep_domain`.

**Open, not attempted:** The binder gives an array of a domain beside one of its base type the base type, where PostgreSQL keeps the domain (`test_mixed_branches_lose_domain`). In a check whose column
changes from the domain to the base type, the former casts had hidden that, so this case is a regression. The old bug was worse. A fix changes the overloads of stored views, and needs a migration.
