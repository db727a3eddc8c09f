# Concurrent COPY statements with long lines exceeded the budget

**Found by:** an independent model run that tested memory accounting.

**Symptom:** Twelve statements took a coordinator of 256 MiB to 421 MiB with lines of 2 MB, to 549 MiB with 5 MB, and
to 692 MiB if each had created its table.

**Cause:** Only lines above 4 MiB were charged, and only until their conversion. A line that waited gave up its charge
but kept its memory. The reader kept the capacity of its longest line. The three requests in flight and the 64 batches
that are read ahead for a new table were assumed to be small.

**Fix:** A line above 1 MiB is charged until the executor asks for the next one. By then its request has a charge of
its own, or a response. Waiting lines keep their charges, and one at a time can grow without a limit, so they do not
wait for each other. The timeout of 30 s starts again whenever another line makes progress. The reader frees its
buffer, and read-ahead is limited in bytes. The peaks are now 195, 219 and 215 MiB, and 263 MiB with lines of 15 MB.

**Cost:** With little free memory, such lines are loaded one at a time.

**Failed attempt** for lines of 15 MB: a sent line kept its charge for 30 s instead of 2 s. Six runs peaked at 211 to 273 MiB, against 226 to 262 MiB without the change, so that timeout is not the cause.

**Tests:** `test_long_copy_lines_exhaust_coordinator_memory`. Its case of 15 MB, which exceeds the budget in some runs,
is an expected failure. [Lines below 1 MiB](medium-copy-lines-exceed-budget.md) have their own entry.
