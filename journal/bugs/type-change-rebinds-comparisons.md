# A type change bound some checks and indexes otherwise than PostgreSQL

**Found by:** an independent model run that tested migrations.

**Symptom:** After `varchar` had become `citext`, `CASE c WHEN 'a'` and `(c, o) > ('a', 1)` ignored case. After a change between a domain and its base type, a call kept its overload.

**Cause:** A type change first writes the implicit casts into the text, as PostgreSQL has stored them. It omitted those two forms, and did nothing if the base type was the same.

**Fix:** It covers both forms, and compares the declared types. A second run found the same in the results of a simple `CASE`, in rows under `IN` and `IS DISTINCT FROM`, and below any form that is printed as written. Those are covered too.

A comparison of 1,640 pairs of a check and a type change with PostgreSQL found three more: `NULLIF` and `BETWEEN SYMMETRIC` were printed without types, and `name` got a cast to `text` before `~` and `LIKE`,
for which PostgreSQL has operators. So after `name` had become `citext`, `CHECK (c !~ 'a')` accepted `'A'`.

**Cost:** None.

**Differences that stay:** After `date` has become `timestamp`, `c AT TIME ZONE 'UTC'` and `date(c)` keep their conversions, which PostgreSQL's own text loses.

**Tests:** `test_type_change_keeps_compared_types`, `test_type_change_to_domain_takes_overload`, `test_checks_after_type_change_equal_postgres`.
