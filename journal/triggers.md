# Triggers

## Problem

Workers lock and write rows in one request, but have neither a catalog nor an interpreter. A `BEFORE UPDATE` trigger needs the locked
row before the write, and can change the row's shard. A statement can also start again after a lock wait.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Storage | A catalog entry for each trigger; a list in the table's descriptor | The list. The shards' version check then rejects a plan that lacks a trigger. |
| Execution | Hooks in the write operators; plan nodes | Nodes. Other plans are unchanged, and a fast path that matches a plan's root cannot skip a trigger. |
| Locks | Lock each row before its trigger; lock all rows first | All first. It needs one request, and a restart after a changed row repeats no row trigger. |
| Batches | Always write row by row; inspect the body | The body. A function that cannot read a table cannot observe a batch. |
| `ON CONFLICT DO UPDATE` | Update the conflicting row by key; send the proposed row twice | Twice. The conflicting row can be newer than the snapshot, so a scan would miss it. |
| `OLD` for `AFTER UPDATE` | Read, lock and write in three requests; let the worker return it | The worker. |
| 27000 | Compare row counts on the coordinator; compare command ids on the worker | The worker, which also covers statement triggers and volatile functions. |

The first version ran all cascades before any `AFTER` trigger. PostgreSQL's regression test for a self-referencing table then gave other
transition tables. The queue now takes one statement at a time: see [event-order.md](event-order.md).

Batched cascades let an `AFTER` row trigger see the cascades of later rows. If such a trigger has SQL, the actions therefore run row by
row, from the trigger's captured rows. A refusal would have hit every audited parent table. Other tables keep the batch. The cost is
high if the children are not co-located: deleting 3,000 audited parents took 8.1 s, 0.1 s without the child table, and 0.08 s in PostgreSQL
(one run, 32 shards, a development build on a loaded machine). A proof that the trigger cannot read the children would restore the batch.

An `INSERT` or `COPY` of more than one chunk (4 MiB or 32,768 rows) failed with XX000, because the `BEFORE` trigger ran while the previous
chunk was in flight. A plan with triggers now completes each chunk before it reads more input.

The SQL case `triggers` once failed under load, with children left after `DELETE FROM parents`. It then passed 331 runs without faults. With
nodes paused for up to 1 s, 31 of 246 runs differed, each starting with a 40001. Where that `DELETE` got it, the children remained, as they must.

A restore created triggers before it loaded the rows, and so fired them. It now creates them last.
