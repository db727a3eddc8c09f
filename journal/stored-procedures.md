# Stored procedures

## Problem

A checkout holds the lock on its listing across several round trips to the client. `CALL` needs one, but must not read the
catalog, parse or plan on the way.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Parameters | A list of their own, or the descriptor's columns | Columns. Dependencies, `ALTER TYPE`, stored defaults and their deparsing then need no new code. |
| Finding overloads | A stored row for each name, or a cached range read | The range read. A stored row would serialize the DDL of overloads, and each rename would have to maintain it. |
| Plans of a body | For each session, a pool of instances for each loop, or one shared set | One set, under the plan cache's rules. A call copies a statement's handle, so replanning under uncommitted DDL stays private. A pool would compile once for each concurrent call. |
| A stale body | Shards check its version, or it expires | It expires after 1 s, like a view, because no shard sees a procedure. Calls therefore depend on shard 0. |
| `COMMIT` in a nested call | Read the caller's loops to their end before each `CALL`, or at the `COMMIT` | At the `COMMIT`, so that other calls do not lock rows early. |

Only the chosen options were built.

Wrong guesses, found by comparing with PostgreSQL 15: a field of a record cannot receive an output parameter, and a default with
`nextval` must follow its sequence through a rename.

## Measurements

Development build, 11 nodes and 32 clients on 4 cores of a loaded machine, alternating runs of 3 s:

| Mix | Transactions per second | Median checkout, ms |
|---|---|---|
| `marketplace` | 7,048; 5,506; 7,405 | 8.3; 10.3; 8.0 |
| `procedures` | 6,708; 8,045; 8,051 | 8.4; 6.8; 7.3 |

The ratios of 0.95 to 1.46 are within this machine's noise. The clients were local, so a round trip cost little. The statements of
a body are still sent to the shards one at a time, and without speculative increments.

## The cost of a call

A profile of the procedures mix had 5% of a coordinator loop's samples in work that each call repeated. It copied the two vectors of every statement and
expression that it ran, bound each conversion again, and converted the initial NULL of each variable from text. Calls now share the compiled statement, and copy
only its handle when they need a portal. The conversions between built-in types stay with the routine, and only a domain checks the initial NULL.

300,000 calls of a function with two variables and four expressions, built with `-O2`, alternating on a loaded machine, took 3.4, 5.2 and 5.2 µs of the
coordinator's CPU each, and now 2.3, 2.3 and 4.1. The gain for the mix was not measured by itself.

The statements of a body already run as point plans. Sending independent ones together was not built. Evaluating the arguments of `CALL` without a plan would save about 1%.
