# A domain over an array of a domain did not test its elements

**Found by:** comparing casts to nested domains with PostgreSQL.

**Symptom:** After `CREATE DOMAIN quantities AS quantity[]`, a column of `quantities` stored `{0}` and `{NULL}`, although `quantity` forbids both.

**Cause:** The binder collected the tests along the chain of base domains, which ends at an array type.

**Fix:** `check_domain` first tests the elements, if the chain ends at an array of a domain.

**Test:** `mixed_domains.sql`.
