# The order of events

## Problem

PostgreSQL implements foreign keys and deferrable unique keys as triggers, so all three share one queue, ordered by row and
then by name. Release 0.4 had a queue for each kind, with special cases for early names and for cascades. Workers report keys as
sets without their rows, and checking a set at once is what makes bulk writes fast.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Unit of the queue | One event for each row and key; one for each statement | The statement: its key sets, its captured rows, and the order of those rows. Statements without triggers are unchanged. |
| Checks between triggers | Always row by row; all first; all first, and row by row if that fails | The last. A passed check holds locks, and a trigger's statements check their own changes, so it would pass later too. An audited table needs no further round trip. That fails beside a referential action, whose changes are checked later: a tester's new row passed early and was then deleted by a cascade. Such statements go row by row. |
| The keys of a row | Workers number them; the coordinator derives them from the captured row | Derived, with the function that the workers use. |
| Position of a unique check | Each write; the last write of a duplicate key | The last. PostgreSQL checks only a row that found its key in use. |
| Modifications that read each other | Interleave their batches afterwards; pass single rows | Single rows, if a row trigger has SQL. Only the plan knows which row came from which. |
| Deferred events | A second implementation; the same runner | The same. The transaction keeps one entry for each statement and constraint, because `SET CONSTRAINTS` selects by constraint. |

A check looks for a value, where PostgreSQL looks for a row version, and queues another check when the row is written again. Queuing
one here would give every `UPDATE` an event. Instead, a failing deferred check reads the table as of its own statement. If all rows with
the value have been written since, it moves to the end of the pass. That can accept a transaction that PostgreSQL refuses, but no orphan.
The check of one row among several moves likewise if the row is gone, which is looked up by its primary key or else by all columns.
An immediate check keeps its position if a trigger has written a row with the value, which can be the same row with another key.

## Evidence

The seeds 10001 to 15000 of tests/sql/test_random_events.py had one difference on eb1e760c. In 11064, a cascade rewrites a new row with a duplicate key, so PostgreSQL
moves its unique check behind a trigger that defers it. That [is fixed](bugs/rewritten-duplicate-checked-early.md).
About 1,350 seeds from 20001 had none on a43a8fc1.
