# A printed CASE or COALESCE lost its domain

**Found by:** an independent model run that tested type changes. For a simple `CASE`, c2afc71f had introduced it.

**Symptom:** `to_units(coalesce(sale_price, price))` had overloads for a domain and its base type. After a restore or a type change it called the other one, so a generated column stored 500 instead of 5.
A type change also gave 0A000 for a `CASE` of rows.

**Cause:** The deparser cast each branch, and each element of an `ARRAY`, to the base type.

**Fix:** One function prints all branches. It keeps the result's domain, and gives an anonymous record no type.

**Cost:** None. An earlier backup has the casts, which cannot be told from a user's own.

**Tests:** `test_printed_branches_keep_domain`.

**Related:** The removed casts had hidden that [an array of a domain lost its type](mixed-arrays-lose-domain.md).
