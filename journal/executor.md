# Executor

## Problem
One executor runs on coordinators and on workers. It has three very different loads: point
statements, where only setup cost matters and the budget is 2 to 3 µs on each side; a load of 5
million rows in one statement; and an audit that scans those rows. Any step can wait for a lock, a
disk or the network.

## Design
Pull-based coroutine operators exchange batches of rows, and a recursive evaluator computes
expressions. A batch is one reused array of 24-byte values, with inline storage for one row. This
was the only design built. It met the budget in its first measurement, so a separate path for point
statements, bytecode and columnar batches were not tried.

- **The parent limits the batch.** `read_batch` takes a strict row limit. That one rule makes LIMIT
  lazy (`SELECT 6 / (3 - i) ... LIMIT 2` does not divide by zero), makes FOR UPDATE lock only the
  returned rows, sizes a cursor's first fetch and serves row-limited portals.
- **Locks across shards are taken one request at a time.** Locking each shard's rows in parallel
  would be faster, but applications use `ORDER BY ... FOR UPDATE` to avoid deadlocks.
- **Session functions suspend; the evaluator does not.** A coroutine per expression node would cost
  every statement an allocation per node, and a second evaluator would repeat the logic. At a
  session call the evaluator throws, the caller awaits the call, and evaluation is repeated with a
  log of the session and volatile results so far. The cost is quadratic in the number of session
  calls in one expression.
- **Subqueries run first,** because fragments need their values. PostgreSQL runs them at first use,
  so an error of class 21 or 22 is stored and raised only by a use, also on a worker.
- **Sorting is done in runs of 4,096 rows,** which are merged while rows are output, so that a large
  sort can yield. Top-N discards with `nth_element` whenever the stored rows have doubled.
- **Programs are flat protobuf arrays,** so expression depth never meets protobuf's recursion limit.
  Workers cache them by content in two generations, which needs no bookkeeping on a hit.

## Measurements
`ninja -C build/release executor_benchmark && build/release/tests/executor_benchmark`. Its shards
return prepared rows and discard writes; their few allocations and two clock reads per request are
included. Ranges are from three runs on a 32-vCPU EPYC guest at a load average of about 38.

| Statement | Coordinator, µs | Allocations | Worker, µs | Allocations |
|---|---|---|---|---|
| Point SELECT | 0.88-0.99 | 14 | 1.35-1.51 | 14 |
| Point UPDATE | 0.60-0.75 | 10 | 1.33-1.72 | 18 |
| Point INSERT | 0.91-1.04 | 14 | 0.67-0.77 | 8 |
| ORDER BY and LIMIT over 5 rows | 1.05-1.21 | 13 | 3.14-3.68 | 26 |
| Load, per row | 1.34-1.95 | 6.3 | 0.21-0.31 | 3 |
| Load without `md5(id::text)`, per row | 0.54-0.64 | 0.3 | 0.26-0.32 | 3 |
| Audit (filter and sum), per row | 0 | 0 | 0.14-0.16 | 0.02 |

The coordinator limits the load, and about two thirds of its time is `md5(id::text)`. The profile
shows OpenSSL's locks and name lookups: `EVP_Digest` with `EVP_md5()` fetches the algorithm on every
call.

## What did not help
Reserving the output strings and batches instead of growing them saved 0 to 2 allocations per
statement. In three alternating runs the time did not change beyond the noise (point UPDATE on the
worker: 1.31-1.70 µs before, 1.33-1.72 after). Most remaining allocations are operators and
coroutine frames; `malloc` and `free` are 10% of the benchmark's profile.

## Mistakes
- Gather first called `yield_if_needed` between all batches. That call throws on cancellation, and
  an autocommit request can already have committed, so 57014 could have hidden a commit. Gather no
  longer yields for requests that take locks, and the test cluster checks this.
- Every event loop of a request receives the same arguments, so one random seed per request would
  give equal `gen_random_uuid()` values on different shards. Each loop hashes the seed with its
  first shard.
