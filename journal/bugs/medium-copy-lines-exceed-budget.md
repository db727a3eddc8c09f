# `COPY` lines just below 1 MiB exceed the budget

**Found by:** An independent model run that reviewed the fixes of backups and `COPY`.

**Symptom:** Lines of 1 MB take a coordinator of 256 MiB to 345 MiB with 12 statements (679 MiB in 0.2) and to 583 MiB
with 40.

**Cause:** By reading, lines and requests below 1 MiB have no charge, and each statement holds several of both.

**Attempt:** With `kMinLongLineSize` and `kMaxUnchargedChunkSize` at 512 KiB, the 40 statements peaked at 196 and 201 MiB in two
runs. The change was left out, and the bug is open: no other test ran with it, lines below 512 KiB would still have no
charge, and more statements could wait for a stalled client.

**Tests:** `test_medium_copy_lines_exceed_budget`, an expected failure.
