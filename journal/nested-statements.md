# Nested statements

## Problem

Routines and triggers run statements in the middle of another one. The driver had one record of the current statement, so
a request that the outer statement sent later would have had the inner one's snapshot and command id. Results went straight
to the client. Foreign keys worked only because they ran last, with a retry loop of their own and one queue per session.
Retries were chosen by comparing an error's hint, and a lock's safety by the end of a message.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The driver's state | A dispatcher object for each statement, or saving and restoring one record | Restoring. The outer streams are not read while a nested statement runs, and a client's statement pays nothing. |
| The stack | A level for each statement, or for each caller of statements | For each caller. The outermost level is a member of the session, so `COPY` and DDL need no change. |
| The sink | One coroutine per batch, or a synchronous call with a fallback | The second: coroutine frames are allocated. |
| Who runs the events | `execute_statement`, or the executor through `SessionServices` | The executor. `COPY` and DDL also run plans, and a caller that forgot the queue would skip foreign keys silently. |
| Deadlocks of a nested statement | Its own retry, or the outer plan's | The outer plan's, because the cycle can go through that plan's locks. |

A statement cannot be suspended while one of its locking requests is in flight: a shard's undo log is ordered by time, so the
undo of a nested statement would release the outer one's locks. `INSERT ... SELECT` pipelines its requests, and must drain them
before it can call a stored function. A nested statement whose only request has no undo mark keeps the outer one from running
again.

## PL/pgSQL

The converter from the grammar's tree attaches a parameter to each name that is a variable, and the binder chooses between it
and a column. A resolver in `BindingContext` was the first idea. Views, defaults and checks are bound with the same context, so
their columns would have been taken for variables.

A field of a record is a parameter of its own. An expression without tables or session calls skips the executor. A `FOR` loop
reads a suspended portal into a cursor's spool, which a `COMMIT` first fills.

Wrong guesses, found by comparing with PostgreSQL 15:

- Loops fetch 10 and then 50 rows only inside a transaction block. Otherwise they fetch one, which `nextval` and `FOR UPDATE` show.
- `WHEN OTHERS` swallowed the 0A000 of `CREATE TRIGGER`, so a migration would have succeeded without its trigger.
- Filling an array of 20,000 elements by subscript took 14.7 s, against 3 ms, because each assignment built a new value. A
  variable now keeps its elements apart until it is read, which gives 26 ms. `a := a || x` uses the same.

On a development build and a loaded machine, 2 million iterations with an `IF` and an addition took 1.6 s against PostgreSQL's 0.16 s,
with a flat profile in which coroutine frames take 15%. A loop over a million rows took 1.1 s against 0.64 s.
