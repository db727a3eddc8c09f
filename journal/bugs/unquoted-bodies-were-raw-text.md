# Bodies of BEGIN ATOMIC and RETURN were bound again at each call

**Found by:** Four independent model runs, which tested routines, backups, users' reports and the code's assumptions.

**Symptom:** A new column captured a parameter, so a `DELETE` removed every row. Literals followed the caller's time zone and
search path, later overloads took calls, and `*` grew. Columns, sequences and labels were no dependencies. A dump lacked the
schemas of citext and pgcrypto, and had a body before the key that it needs.

**Cause:** The user's text was stored, with only the schemas of tables, types and functions added.

**Fix:** See [bound-bodies.md](../bound-bodies.md). Signatures name the schema of citext, and `ON CONFLICT` needs its index only
when it runs. A printed call of an overloaded function casts its arguments, in views and table expressions too.

**Cost:** Descriptors have format 5. The first start binds the bodies of 0.4. A rename waits for open transactions that have
created a dependent of the object.

**Tests:** `test_unquoted_bodies.py`, `test_definitions_keep_their_meaning`, `test_stale_definitions_are_bound_again`.
