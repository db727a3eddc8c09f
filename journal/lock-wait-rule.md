# One rule after a lock wait

## Problem

After a lock wait, PostgreSQL evaluates the row's new version with its plan. As a join, `x IN (SELECT ...)` compares a changed `x`
with the one subquery row that had matched; as a subplan, with all of them. The binder guessed which plan PostgreSQL would
choose, and [41 of 124 cases differed](bugs/in-recheck-skips-matching-row.md). `<= ANY` [had no such guess](bugs/any-recheck-matches-other-row.md).

## Options

| Option | Result |
|---|---|
| Refine the guess | It cannot converge: it would be a copy of PostgreSQL's planner. |
| Repeat the statement after every wait | Always serial, but each update of a hot row would need an undo and a second request. |
| Repeat it only if a column of the operand has changed and the row still passes | Chosen. A row that fails against the whole subquery fails under every plan, and an unchanged operand matches as before. |

The operand of a job queue's `id IN (SELECT ... FOR UPDATE SKIP LOCKED)` never changes, so it never repeats.
The first version also repeated for `ALL`, `NOT IN` and a test below `OR`, which gave cursors a new 40001. No plan makes those a join.

## Progress

An attempt used to end at the first changed row. Its undo kept only the locks up to there, so eight changed rows needed nine
attempts. Now the worker, the driver and the coordinator's locking operators postpone the error until the attempt has locked its
other rows, and the same case needs two. Below a `LIMIT` they do not, because that would lock rows that the statement never reaches.

A shard on which the transaction has spilled releases its locks with the undo, and newly matching rows can keep arriving. So the
limit remains, at nine attempts and 2 s.

## Withholding results

A statement that has returned a row cannot run again. The executor now reads a locking plan to its end first, and spills within
`work_memory`. A result of one batch needs no buffer. The first version also buffered the result of a request that can commit by
itself, and a unit test showed that a cancellation could then hide the commit. Such a request is now not buffered, and a plan with a
subquery and a result does not send one.

## Cost

Server CPU per statement in µs, for 16 clients on development builds and a loaded machine, in three alternating runs. Two runs of one
build differed by up to a third.

| Statement | Before | After |
|---|---|---|
| Read by key | 30 to 35 | 31 to 33 |
| `UPDATE ... RETURNING` by key | 133 to 151 | 137 to 146 |
| Claim 5 jobs with `SKIP LOCKED` | 4,865 to 5,038 | 3,745 to 5,055 |
| `UPDATE ... FROM` on 8 hot rows | 401 to 423 | 388 to 452 |
| Modifying CTE on 16 hot rows | 592 to 658 | 583 to 678 |
| Each statement changes the `IN` operand of 1 of 8 rows | 267 to 271, and skips 42% of the rows | 480 to 517, and skips none |
| The same for all of 20 rows | 2,426 to 4,702, and skips 93% | 3,491 to 5,982, and skips none |

No statement failed.
