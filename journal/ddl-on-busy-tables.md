# DDL on a busy table: statements wait on their coordinator

## The problem

On 40 workers, `ADD COLUMN` stopped the load for 4 s even with [claims](claims.md), and overloaded one worker until it was failed over. After a [lock announcement](table-locks.md), every
session did all of this by itself, nearly all of it on the lock's shard and on shard 0:

| When | Work for each session |
|---|---|
| It was using the table | A request that transfers its lock, a verification after each batch and at the commit, an abort, and the DDL's deadlock probes |
| It arrived later | The same, after a wait in the shard's queue, with probes of its own |
| After the DDL | A catalog read for each name, and a new plan for each prepared statement |

## The design

1. **A loop sends four requests at a time for an announced lock** (`QueuedLockRequest`). The others wait on the loop. When the announcement ends, they take the fast path and send nothing.
2. **A loop lets its short readers end before it transfers locks,** while more than four are left and their number falls, for at most 500 ms.
3. **The sessions of a loop share each catalog read** (`SharedCatalogRead`), and adopt the plan that the first of them has made (`CompiledStatement::successor`).

Only the chosen options were built. The others were rejected from the code.

| Question | Rejected | Chosen |
|---|---|---|
| Who waits on the loop? | Only sessions without locks, which cannot be in a deadlock. But every checkout has a claim when it reaches `orders` or `seller_balances` | All, except the holders of an announced table and the lockers |
| How is a deadlock through such a wait found? | Sending the request after a timeout: a slow DDL would get the whole queue back, and each real cycle would last that long | A deadlock probe that reaches the session makes it send its request. Only sessions that block somebody enter the graph |
| What ends the wait? | Only the announcement's end. It outlasts the lock after `ROLLBACK TO`, a crash, or while a paused coordinator delays the broadcast | That, or the end of an earlier request. In those cases a loop passes four statements per round trip |
| How many requests? | One: a single cancellation or failure then decides the progress of all, and two waiters would already lose their order | Four, so that a few sessions behave as before |
| What do the lock views show? | A copy of the lock state on each loop | A waiter has the lock and the blockers of a request that it waits behind |

The cost is the order of arrival: if several DDL statements queue for one table, a statement that waits on its loop can run after one that came later.

## Measurements

`bench/run locks/busy_table_ddl --repeats 1`, with 18,000 TLS connections of an ordinary role, 4 workers and 3 coordinators with two loops each, `speculate.sql`, and a round trip of 3 ms.
These are development builds on 16 cores of a machine with a load of 50 to 100 on 32 cores. Runs alternated, and every audit was exact. Cells are the longest time below half of the rate, and the highest
latency, in ms.

| Load | Build | No DDL | `ADD COLUMN` to `orders` | To `seller_balances` | `CREATE INDEX CONCURRENTLY` | `GRANT` | Replacing procedures |
|---|---|---|---|---|---|---|---|
| Procedures, 12,000/s | Before | 0; 490 | **8,200; 8,037** | **2,500; 13,711** | 400; 22,018, with the backlog | | |
| | After | 0; 224 | 400; 654 | 0; 955 | 0; 210 | 0; 185 | 0; 115 |
| The same again | Before | 0; 818 | 700; 1,591 | 0; 782 | 100; 691 | 100; 808 | 100; 711 |
| | After | 200; 1,679 | 300; 258 | 100; 907 | 300; 1,402 | 400; 2,193 | 200; 1,490 |
| Interactive, 10,000/s | Before | 200; 2,464 | 400; 915 | 400; 1,273 | 100; 336 | 0; 322 | 0; 384 |
| | After | 0; 210 | 500; 882 | 0; 727 | 0; 557 | 0; 253 | 0; 439 |
| Procedures, 12,000/s | After, with the timestamp quorum | 100; 1,306 | 1,000; 2,778, and then 400; 833 | 0; 3,036 | 0; 278 | 300; 2,229 | 200; 1,299 |

The old build collapsed in one run of three, and the new ones in none of four. The other differences are within the noise of the column without DDL, which has the worse of the intervals before and after
the statements. Two runs of the new builds were overloaded before their first DDL, so the target of 1 s needs a run on an idle machine.
The three parts were not measured separately on real connections. In the simulation, 64 blocked sessions send 4 lock requests instead of 64.
`CREATE INDEX CONCURRENTLY`, `GRANT` and replacing a procedure announce no table lock, so only the third part applies to them.

## Testing

`LockQueues.*` passed with 60 seeds. The simulations of DDL and locks, and the integration and isolation tests of table locks and schema changes, also passed with a limit of one request, which makes every second waiter wait on its loop.
The holder of an announced table skips the queue, but that has no mutation: the probes of the sent requests would reach it too, only later.

## What remains

- DDL waits for the whole queue of a row with exclusive locks, as in PostgreSQL, because each waiter holds the table. A waiter that has not otherwise used the table could restart after the DDL instead.
- An announcement that blocks only writers, as for `CREATE INDEX`, still transfers the lock of every running statement.
- The benchmark has not run on separate machines.
