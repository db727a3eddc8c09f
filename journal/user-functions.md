# User functions

## Problem

Of 30 surveyed programs, 19 need PL/pgSQL functions and 12 SQL functions. Unlike a procedure, a function runs in the middle of a
plan, and tables and views store calls of it.

## Decisions

| Question | Options | Choice |
|---|---|---|
| SQL bodies | A second executor, or PL/pgSQL's tree | The tree. Each statement is a `PERFORM`, and the last a `RETURN QUERY`, so plan caching and limits exist once. |
| Calls in stored text | Look the function up, or copy its descriptor into each user | The copy, as for types. Checks and indexes are bound in many places that have no catalog. A replacement gives each user a new version. |
| Checks and indexes | An interpreter on workers, or inlining | Inlining, also of PL/pgSQL: an assignment becomes a `let`, and `IF` a `CASE`. Other bodies are [pure routines](pure-routines.md). |
| Overloads of built-in names | Always read the catalog, or only if no built-in function accepts the call | The second, or `count(*)` would depend on shard 0. `CREATE` refuses an overload that PostgreSQL would prefer, such as `round(float8, int)`. It varies one argument type at a time. |
| The snapshot of `STABLE` | Always one of all shards, or on demand | On demand if the caller reads no table. A single call of a single statement needs none. |
| Retries | Undo the function with its caller, or forbid the retry | Forbid it once a function has had an effect, because the undo does not cover settings, DDL and deferred events. Below a caller that locks nothing, nested statements retry by themselves. |
| Aggregates | States in the aggregate operator, or a fold over `array_agg` | The fold. `ORDER BY`, `FILTER`, `DISTINCT` and windows need no code, but all arguments reach the coordinator. |

Only the chosen options were built. Wrong guesses, found by comparing with PostgreSQL 15:

- A cursor over a query without tables took its snapshot at the first call, and lost it at the next `FETCH`.
- Global index entries are written after each batch, so a volatile function missed the caller's rows, and a nested `DELETE` left an
  entry behind. They are now written before such a call.
- A function could truncate the table that its caller was reading.
- Inlined calls in defaults, checks and indexes skipped `EXECUTE`, and a table's copy of a function has outdated privileges. The binder
  now records which stored texts a statement evaluates, and authorization reads their functions from the catalog.
- An index on a function that is declared `IMMUTABLE` but casts `timestamptz` to `date` kept the entry of a row that was deleted under
  another `TimeZone`, because the old key is computed again. Such an index gives 0A000.
- An inlined PL/pgSQL function lost the error of an unread argument, and `search_path = public, pg_catalog` ignored `public.now()`.

## Measurements

Development build, 3 workers and 2 coordinators on 4 cores of a loaded machine. Single runs, in milliseconds.

| Statement | First version | After | PostgreSQL | Change |
|---|---|---|---|---|
| An inlined function over 200,000 rows | 44 | 26 | 24 | None, which shows the noise |
| A PL/pgSQL function over them | 1,203 | 898 | 115 | Leading calls are found without a C++ exception, which took 47% of the samples |
| Recursive `fib(23)` | 2,626 | 747 | 216 | The same, and a set of the session functions' names |
| 2 million iterations with `IF` and `+` | 1,483 | 599 | 248 | Fixed-size arithmetic needs no coroutine and no detachable computation |
| `a[i] := a[i - 1] + 1`, 10,000 times | 2,426 | 13 | 3 | Elements become parameters, so the array is not rebuilt |
| `SELECT stable_lookup($1)` | 0.76 | 0.18 | | No snapshot of all shards |
| One row of an SQL function over a table of 200,000 | 127 | 71 | 0.4 | None: set-returning functions are not inlined |
