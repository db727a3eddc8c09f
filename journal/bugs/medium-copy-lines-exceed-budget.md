# `COPY` lines just below 1 MiB exceed the budget

**Found by:** An independent model run that reviewed the fixes of backups and `COPY`.

**Symptom:** Lines of 1 MB take a coordinator of 256 MiB to 345 MiB with 12 statements (679 MiB in 0.2) and to 583 MiB
with 40.

**Cause:** By reading, lines and requests below 1 MiB have no charge, and each statement holds several of both.

**Fix:** None was attempted; the bug is open.

**Tests:** `test_medium_copy_lines_exceed_budget`, an expected failure.
