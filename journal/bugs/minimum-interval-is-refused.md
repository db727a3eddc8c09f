# The smallest number of microseconds was no valid interval

**Found by:** PostgreSQL's regression tests.

**Symptom:** `interval '-9223372036854775808 us'` gave 22015.

**Cause:** The magnitude was parsed without its sign, and exceeded 64 bits.

**Fix:** The sign is parsed with the digits.

**Cost:** None.

**Tests:** tests/sql/cases/minimum_interval.sql.
