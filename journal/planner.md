# Parser, binder and planner

## Problem

With the simple query protocol, every statement of the mix has new literals, so each one is parsed
and planned. The budget was 15 µs per statement. The results also have to equal PostgreSQL's,
however a table is distributed.

## Three representations

| Representation | Directory | Decides |
|---|---|---|
| Syntax tree | `sql/parser` | Whether the construct is supported |
| Bound statement | `sql/binder` | Names, types, parameter types, grouping validity |
| Physical plan | `sql/planner` | Where each operator runs, and the restrictions of each scan |

There is one planning path. A `Pipeline` records whether its top operator runs on one shard, on
several, or on the coordinator, and each clause moves it to the coordinator only if it must. A point
query is the case in which nothing does. The scan keeps the whole filter, so a restriction can be
incomplete without changing a result, and plans do not depend on parameter values.

## Planning time

`planner_benchmark workload/schema.sql`, in µs. Each figure is the lowest of five runs. The machine
had a load average of about 50 on 32 cores, and the worst run was up to twice as slow.

| Statement | Parse | Parse and plan (worst run) | Without the cache (worst run) |
|---|---|---|---|
| Get an order | 2.7 | 7.6 (12.4) | 7.7 (12.6) |
| List orders | 2.4 | 6.8 (10.9) | 6.9 (10.9) |
| Update an order | 1.9 | 6.4 (10.1) | 8.0 (13.0) |
| Update a balance | 1.5 | 5.5 (8.6) | 7.2 (11.6) |
| Update the inventory | 2.3 | 7.4 (11.4) | 10.1 (16.6) |
| Insert an order | 2.5 | 5.1 (8.4) | 6.5 (11.2) |

Descriptors store defaults and checks as text. Parsing and binding them again made a write 25% to
36% slower to plan, so `StoredExpressionCache` keeps them per event loop. The rest of the profile is
flat: the grammar and its scanner are 23%, and encoding the fragment is 6%. A large further gain needs
a cache keyed by the statement with its literals removed, which was not tried.

## Date and time literals

`'2020-01-01 09:00'::timestamptz` and `'now'` depend on the session. Keeping them as casts in the plan
would parse them for each row, and would let a prepared statement change its meaning after
`SET TIME ZONE`, unlike in PostgreSQL. They are converted when binding, and the plan is marked as not
cacheable by text. In a default or check, the literal is replaced by its value with an explicit offset.

## Failures and wrong guesses

- **The server's headers do not match libpg_query exactly.** The library reorders `LimitOption`, so
  the first converter accepted `WITH TIES`. A comparison of every enum and struct in `pg_query.proto`
  with the headers found no other difference in a node that is converted.
- **A depth limit in the converter is not enough.** `pg_query_raw_parse` accepts a million-term
  `1+1+...`, but `(SELECT 1 LIMIT 1) LIMIT 1+1+...` crashed it: the grammar looks for the error's
  position recursively, with 32 bytes of stack per level. Texts over 64 KiB are now parsed on a mapped
  stack that is proportional to their length. AddressSanitizer prints a warning about that switch.
- **Sharing a subtree does not bound the work.** `BETWEEN` uses its operand twice, so nesting it doubles
  the work of every later pass. A statement now has a budget for repeated nodes. Merging subqueries in
  `FROM` has the same growth, and stops at outputs of 32 nodes.
- **Expressions with subqueries did not match `GROUP BY` keys**, because each occurrence had its own
  index. The handwritten cases all passed. A one-off run of 16,000 random queries against PostgreSQL
  15, each on one shard and on eight, gave 432 mismatches. Equal subqueries without volatile calls now
  share an index, and the same run has none.
