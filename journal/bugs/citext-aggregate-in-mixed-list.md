# An aggregate of citext respects case in a mixed `IN` list

**Found by:** An independent model run that reviewed the fixes of citext.

**Symptom:** `max(login) IN ('JOE', max(alias))` is false for the citext value `joe` if `alias` is `text`. PostgreSQL 15 gives true.

**Cause:** Not established.

**Fix:** None was attempted; the bug is open.

**Tests:** `test_citext_aggregate_in_mixed_list`, an expected failure.
