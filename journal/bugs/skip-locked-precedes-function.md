# SKIP LOCKED skipped a row whose holder its select list waited for

**Found by:** an independent model run that tested the suspected bugs of 0.4.

**Symptom:** A function in the select list waited for an advisory lock of the only other writer, and the query still skipped
that writer's row. `NOWAIT` gave 55P03.

**Cause:** Workers locked the rows before the coordinator made the calls. PostgreSQL does the opposite.

**Fix:** With either clause, the calls precede the lock, and run again if the locked row differs.

**Cost:** Such a query reads whole rows, and makes its calls for skipped rows too, as in PostgreSQL.

**Tests:** `test_call_waits_for_row_holder`. The first version read the whole table for `LIMIT 1`:
`test_queue_query_reads_only_first_rows`.
