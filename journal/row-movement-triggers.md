# Triggers of rows that move between partitions

**Problem.** All partitions share one relation, so a move is a change of the row's key on its worker. PostgreSQL deletes and inserts instead, and fires the
triggers of both. Any audit trigger on a partitioned table therefore made an update of the partition key give 0A000.

**Options.** Only the last one was built.

| Option | Why not, or why |
|---|---|
| Run all `BEFORE` triggers, and then one update | `BEFORE INSERT` would still see the old row. A trigger that enforces uniqueness across partitions would reject every move. |
| Plan a deletion and an insertion, as for `MERGE` | The deletion would cascade to the referencing rows, where PostgreSQL has an update. It also needs three writes in each plan. |
| Reuse the move between shards | The worker already can delete a row and leave its insertion to the coordinator, which can run the trigger between them. |

**Choice.** A move stays one update, unless the table has a `BEFORE INSERT` row trigger. Only then does the worker delete the row, and the coordinator checks the
trigger's result, reports its foreign keys and inserts it. For the `AFTER` triggers, the coordinator splits the change into a deletion, an insertion and an update,
with flags that give each key and transition table only one of them.

**Cost.** With a `BEFORE INSERT` row trigger, an update that can change the partition key takes two requests for each moved row. This was not timed.

**Wrong guesses.**

- An unchanged foreign key of a moved row needs no check. PostgreSQL checks it as an insertion, which the generator of events showed within 200 seeds.
- A set with only `AFTER INSERT` or `AFTER DELETE` triggers needs no change in the event runner. It skipped their rows, because the statement's event was `UPDATE`.
