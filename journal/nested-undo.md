# Restarts and snapshots of nested statements

Statements nest through triggers and functions. In 0.4, each caller had to remember to forbid a restart or to take a
snapshot, and several did not. Both rules are now where no caller can skip them.

## What a restart undoes

| Option | Result |
|---|---|
| Roll back as for a savepoint | Not built. A savepoint keeps cursor positions and prepared statements, so those would still need a refusal. A restart after a changed row also keeps its locks, and a shard keeps a relation's new version with its lock. |
| Forbid the restart after any effect of a trigger | Not built. An audit trigger would turn each deadlock of a multi-shard `UPDATE` into 40P01, which PostgreSQL lacks. |
| List the effects that an undo removes | Chosen. Those are writes, locks, deferred events and `currval`. Any other statement of a routine forbids the restart, so a new kind is safe until someone adds it to the list. |

A plan that can have nested writes runs in an `UndoScope`, so each of them has an undo mark. A query that only calls a
function has none, because its increments could not speculate. A function's write still forbids the restart of that query.

## Who takes the snapshot

Taking it at the first stable call is too late if the statement has read a table or called a volatile function by then.
Taking it for every plan would cost each point statement a snapshot of all shards. So the executor asks for it only in plans
with stable calls or triggers, which every way of running a plan passes through. `IMMUTABLE` functions count as stable,
because PostgreSQL lets them read tables.

## Evidence

tests/sql/test_random_nested_statements.py fails on 0.4 in 10 of its first 16 seeds. Its first 260 seeds then found only
[53200 for wide rows](bugs/wide-spilled-rows-exhaust-memory.md), and 200 further seeds found nothing. Nor did the seeds 10001 to 10400 on eb1e760c,
or 20001 to 20500 on a43a8fc1.
