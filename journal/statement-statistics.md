# Statement statistics, locks and hot keys

An operator could see the running statements, but not which ones cost the most, which session blocked a
checkout, or which rows made a shard hot. The budget for always recording this was 1% of the main job's CPU.

## Statements

Each coordinator loop has its own table, without locks, and `pg_stat_statements` adds them up when it is
read. The query id is cached in the `CompiledStatement`, so a statement with a cached plan costs two clock
reads and one hash lookup.

| Source of the text and id | Verdict |
|---|---|
| The plan cache's literal templates | They keep many literals, and do not cover DDL with its passwords. |
| `pg_query_normalize` and `pg_query_fingerprint` | Each parses the whole statement again, on the loop. Not measured. |
| **PostgreSQL's lexer on the first 8 KiB** | Bounded. Every string is replaced whatever the statement, so no list of statements with secrets is needed. |

The price is that `ORDER BY 1` and `ORDER BY 2` count as one statement. A cut inside a string is a lexical
error, so the scan is repeated up to the error's position; a test cuts each kind of quoting at every byte.

The slow-query log uses the same text. It has a rate limit, because a failover makes thousands of
statements slow at once and the log is written on the loop.

## Locks

Workers know transactions, and coordinators know sessions, so the views join two rounds of requests, and
no request of a transaction carries a process id. Ids are never reused, so a race can omit a session but
not name a wrong one. `pg_blocking_pids` is usually called for each row of `pg_stat_activity`, and so
fetches once per statement. Held row locks are not listed, as in PostgreSQL: a transaction can have millions.

## Hot keys

Each worker loop samples point reads and row locks at random intervals, which it adapts to a fixed number
of samples per second. So the cost does not grow with the load, and an idle cluster counts every access.

## Cost

These are shares of `perf record` samples over all processes of a local cluster (4 workers, 2 coordinators,
one loop each, built without LTO) under the closed-loop marketplace mix, on a busy machine. Callees that
other code shares are not attributed, except that the last row counts every clock read of the coordinators.

| Part | Prepared, two runs | Simple protocol |
|---|---|---|
| Statement statistics and transaction history | 0.35%, 0.35% | 0.32% |
| Hot keys | 0.07%, 0.09% | 0.06% |
| Clock reads, as an upper bound | 0.16%, 0.16% | 0.15% |

The first sampler had a `std::map` and took 500 samples per second. It cost 0.5%, nearly all in the
map's lookup. A hash table and 250 samples per second were changed together.
