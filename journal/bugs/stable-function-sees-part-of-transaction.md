# `STABLE` functions saw part of a transaction

**Found by:** independent model runs that tested the transaction core and routines.

**Symptom:** Two calls saw half of a transfer in `BEFORE` triggers, `WHEN`, `CREATE TABLE AS`, `COPY`, `ALTER TABLE`,
and the arguments of `CALL` and `EXECUTE`. So did `IMMUTABLE` functions. Without tables, a stable call could see more
than an earlier volatile one.

**Cause:** Only `execute_statement` took the shared snapshot, and only for the `STABLE` calls in a plan's own
expressions.

**Fix:** The executor asks the session for it before any plan with such calls or triggers evaluates anything. Only a
plan without tables and volatile calls leaves it to the first read. `EXECUTE` shares it with its arguments, and `ALTER
TABLE` among all of its actions. A deferred trigger that is not volatile has one snapshot for each call.
A prepared query does not see the writes of its arguments. A prepared statement that writes or locks rows still does.

**Cost:** A statement with tables takes a snapshot of all shards if it calls an `IMMUTABLE` function that is not
inlined, or a stored aggregate, or has a `BEFORE` trigger that is not volatile. As in PostgreSQL, a deferred trigger
that is not volatile cannot write (0A000).

**Tests:** `test_statement_sees_no_part_of_transfer` and `test_snapshot_precedes_volatile_calls` in
tests/integration/snapshots/test_function_snapshots.py.
