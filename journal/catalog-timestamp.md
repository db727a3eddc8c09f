# The catalog timestamp

## Problem

No shard checks a cached role, privilege, routine, view or sequence range. Release 0.8 protected them with leases, three kinds of announcements, two polled ids and a read of shard 0
before each transaction. On separate machines, an ordinary role kept 57% of the superuser's rate ([fleet-time](fleet-time.md)), and every pause of shard 0 stopped it. Sequences
skipped the read, so stopped clocks could still revive one.

[docs/internals/catalog.md](../docs/internals/catalog.md#caches) describes the replacement.

## Decisions

The rejected options were compared by reasoning only.

| Decision | Rejected option |
|---|---|
| A separate transaction logs the keys before the commit, and they stay pending until its status is known. | The first design listed them in the transaction's prepare on shard 0. That changes the participant and the commit protocol, and does not cover `setval`, whose row is on any shard. A reload that waits for the prepared row can also have a snapshot below the commit, and cache the former entry. |
| The catalog timestamp is the log's byte position, which starts above the quorum's value. | The append's commit timestamp: a session learns only a clock value above it, which can exceed that of the next append. The quorum's value plus one: two changes can choose the same. |
| The log is one row, which one upsert extends and truncates. | Numbered rows need a counter that stays locked across a round trip, or retries, and a job that deletes them. |
| The keys are also sent to every loop. | With the log alone, an idle coordinator needs shard 0 for its first statement after any DDL, and a busy one stops if shard 0 pauses during DDL. |
| A lookup of a pending key waits. | Reading it without caching leaves plans and authorizations that no later invalidation reaches. |
| After an outdated cache, a statement resolves its names and privileges again, and is undone only if a definition differs. | Undoing every such statement needs an undo mark for each write of the main job. |
| Statements on tables are validated too, for the superuser as well. | An exception keeps the new versions for shadowed tables and the polling for lost invalidations. The price: a coordinator that has missed a change needs shard 0 once. |
| A statement with a stored function or a trigger waits for the round first. | A routine can commit, send notices and take session locks. It read shard 0 first before, and its commit shares the round. |

## Measurements

Development builds on a machine that other jobs saturated. "Before" is d8a0048a. No figure is from separate machines.

Two clients update a row while the primary of shard 0 pauses for 80 ms in each second. The p99 in ms, in two alternating runs:

| | Superuser | Ordinary role |
|---|---|---|
| Before | 8, 18 | 69, 71 |
| After | 9, 6 | 9, 8 |

One client's mean latency in ms with 20 ms added to each round trip between nodes, from 40 prepared executions including the first, as superuser / ordinary role.
"After" includes the other rules of the [timestamp quorum](timestamp-quorum.md).

| | Lookup | Lookup in a view | Autocommit update | Update and lookup in a block |
|---|---|---|---|---|
| Before | 47 / 122 | 112 / 182 | 48 / 135 | 146 / 339 |
| After | 31 / 31 | 25 / 24 | 66 / 65 | 111 / 109 |

## What remains

- A login or `SET ROLE` waits while any change of a role is pending.
- DDL on a temporary table makes the other sessions of its loop resolve their names again, from the cache.
- A routine's first request could run beside the round.
- DDL's own cost was not measured. It has one append and two rounds before its commit, instead of an announcement's two commits.
