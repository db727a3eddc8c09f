# Pure routines

## Problem

A check, an index or a generated column needed a function that the binder could inline: assignments, `IF` and `RETURN`. Checksums, normalizers and slug functions
have loops, handlers, queries over `unnest`, and helpers, so their schemas got 0A000. Workers evaluate these expressions while they hold row locks, and had no interpreter.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Evaluate on the coordinator | Every `UPDATE`, upsert, backfill and `tessera check` would need a second, two-step form. |
| Extend the inliner with loop and handler nodes | A second implementation of PL/pgSQL, with a stored format. Queries and recursion would still be missing. |
| Compile to bytecode for both roles | It replaces the interpreter, whose statements are typed at run time and suspend. |
| **Move the interpreter below both roles** | `sql/routines` has the language. A subclass adds either a session or nothing. |

## Design

`Interpreter`, `EmbeddedSqlRunner`, `VariableStore` and `ScalarEvaluator` have all semantics. The `Session` subclasses add portals, savepoints, cursors and notices. The `Pure` ones plan
with the ordinary planner and run the ordinary executor without shards, so no coroutine suspends, and a call is one scalar function, `run routine`. Its first argument has
the bodies. It therefore reaches every write path in the bound form, and runs inside the caller's `Computation`, which cancels it and charges its memory. An increment, which
is decided on the event loop, takes the exclusive lock instead.

| Question | Choice |
|---|---|
| Callees | The DDL statement copies all functions and types that the body can reach into the table's copy of the function (`RoutineLinks`), and the table depends on them. Linking at `CREATE FUNCTION` would fail for a dump, which can create a callee later. |
| Their names | Resolved once, so a later overload cannot change index keys. A dump has an empty `search_path`, so the function's schema and `public` follow the session's. |
| Purity | The DDL statement plans each embedded statement with the variables' types. A table or a session function does not bind, also at run time, where `OTHERS` cannot handle that 0A000. |
| Index keys | The analysis refuses a dependence on `TimeZone` or on a volatile function. It can miss one, as with polymorphic types, so the call also runs with default settings and a fixed time and seed. |
| Lookups | A query binds the same call if an index of its table has the function. Otherwise the session runs it, and can send its notices. |
| `RAISE` with 40P01, 08007 or an internal code | It becomes P0001 outside the function. The coordinator would otherwise repeat the request, or report an unknown outcome. |
| Inlining | It stays for the bodies that it accepted, because the indexes of earlier releases have those keys in their bound forms. |

A wrong guess: `pg_depend` first listed only the function that an expression names. `pg_dump` then wrote a domain before a callee of its check, and the dump did not load.

## Measurements

Development builds on a loaded machine. The first table has single runs over 50,000 rows on one shard, in milliseconds.

| Statement | Time |
|---|---|
| `INSERT ... SELECT` without a check | 170 |
| With a Luhn check of 16 digits | 1,575 |
| With a check in SQL that has `WITH` and a regular expression | 745 |
| The Luhn function in `WHERE`, in the session | 2,074 |
| `CREATE INDEX` on it | 1,489 |

The virtual calls cost a session nothing that the noise shows. These are the coordinator's CPU times in milliseconds, in alternating runs.

| Block | Before | After |
|---|---|---|
| 2 million iterations with `IF` and `+` | 839, 754, 771, 814 | 750, 764, 836, 716 |
| 60,000 calls of a procedure with one query | 699, 649, 847, 993 | 718, 729, 720, 724 |
