# One refused statement or one failover ended a restore

**Found by:** An independent model run that tested the operator's tools.

**Symptom:** A grant whose grantor had lost `USAGE`, a default that names an index, or a check that depends on
`TimeZone` kept all later rows from being loaded. So did one 40001 outside `COPY`.

**Cause:** psql ran each script once, with `ON_ERROR_STOP`.

**Fix:** Each statement is a transaction that commits exactly once, like each file. Refused statements run again after
the rows, until none makes progress. A refused `CREATE TABLE` is divided into its columns and the rest. A refused file
is loaded without the table's constraints, and bisected down to the refused rows. A grantor gets `USAGE` within the
grant's transaction. What still fails is named, and the exit status is 1.

**Cost:** Three more round trips for each statement.

**Test:** `tests/integration/backups/test_restore.py`.
