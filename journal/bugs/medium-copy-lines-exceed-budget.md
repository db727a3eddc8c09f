# `COPY` lines just below 1 MiB exceed the budget

**Found by:** An independent model run that reviewed the fixes of backups and `COPY`.

**Symptom:** Lines of 1 MB take a coordinator of 256 MiB to 345 MiB with 12 statements (679 MiB in 0.2) and to 583 MiB
with 40. Forty statements reach 391 MiB even with lines of 1 KB.

**Cause:** Lines and requests below 1 MiB had no charge, and each statement held several of both. Neither had the eight blocks that
a statement converts ahead of the executor.

**Fix:** Lines and requests are charged from 512 KiB on. A statement converts blocks ahead only if it obtains a charge for
them. The 40 statements then peaked at 196 MiB with lines of 1 MB, and at 223 MiB with 1 KB.

**Cost:** With little free memory, further concurrent statements convert one block at a time.

**Lines of 500 KB** still peaked at 300 MiB. An attempt with `kMaxUnchargedChunkSize` at 256 KiB reached 242 MiB.
It was undone: every ordinary `COPY` without a charge would have a single request in flight, and would split the groups of rows
that decide which error it reports. That limit now applies only to a chunk whose last row has 64 KiB, which ends a group of text
rows anyway. Lines of 250 and 500 KB peak at 199 to 245 MiB.

Lines just below 512 KiB still peaked at about 250 MiB, and in some runs above the budget. Lines are now charged from 320 KiB on. Lines of 500 and 520 KB
then peaked at 181 MiB, and those of 100 to 400 KB below 200 MiB. A `COPY` of 100 MB in lines of 120 or 400 KB was no slower on a loaded machine.

**Tests:** `test_medium_copy_lines_exceed_budget`.
