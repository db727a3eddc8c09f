# Claims for ledgers and counters

## The problem

[Claims](claims.md) covered an `UPDATE` of its own, at the top level of a routine. Ledgers increment in triggers, in functions, under `EXCEPTION` blocks and beside
`updated_at = now()`, and counters are upserts. All of those locked exclusively, and two such applications ran at 0.2 times PostgreSQL's rate.

## The decision

A plan was either a locked write or order-dependent, so any trigger, call or default from a sequence ended the window. A non-interactive transaction can run again
from any step, so **it now examines steps instead of statements**. [The argument](../src/transaction/participant/speculation/README.md#compound-statements) lists them.
Interactive transactions keep the static rule, because a revalidation cannot interrupt a statement.

| Question | Rejected | Chosen |
|---|---|---|
| A rollback in a window | A rerun for each handler: "insufficient funds" would lock hot accounts exclusively | The rollback ends a window that has started in its block. An earlier window causes a rerun |
| After `COMMIT` | Revalidation, which gives 40001 on default tables. Replaying the earlier transactions from a log, which has no bound | The interpreter saves its variables, and repeats the rest of one statement list |
| A reserved id | Another id for the rerun: the client would look up the wrong one | Undo marks, and a rollback instead of the abort |
| Statement groups | Running increments one at a time, with a round trip each | The group takes claims, and its undo removes them |
| Upserts | An `UPDATE` first, then the `INSERT`: two round trips, and no check of the proposed row | The worker tries a claim before it looks for the conflict |
| `updated_at = now()` | The maximum: PostgreSQL stores the value of the last commit, which can be lower. The log's order, which differs between shards | The highest commit timestamp, then the transaction id |
| `nextval` after an increment | A claim. A consumer that reads an account's entries after its last id would miss one. A claim only while the sequence reserves ranges: the lock mode would depend on the load | The exclusive lock, unless the sequence has a `CACHE` |
| Sequence values of an aborted run | Replaying them: the first run can have taken them under a mutex that another session has had since | They return to the loop's range, and each is used only if the stored state has no later reservation |

Only integer-valued times can be assigned. Another transaction could add to an assigned number, and those two do not commute.

## Measurements

`bench/run workloads/ledgers --rounds 3 --seconds 3 --keys 20000`: 128 clients, Zipf keys, both servers on the same 10 cores. It was a development build on a machine with a load of 50 to 80
on 32 cores, so only the ratios mean anything, and they varied between runs by a factor of up to three. No increment locked exclusively, and both audits were exact.

| Workload | Tessera, tps | PostgreSQL, tps | Median ratio | Requests in sequence before the commit |
|---|---|---|---|---|
| Two entries, with a row trigger | 7,394 to 7,797 | 1,242 to 1,437 | 5.95 | The insert, the foreign key checks, 2 increments |
| Nested functions with handlers | 5,601 to 5,825 | 3,031 to 3,577 | 1.71 | 3 inserts, 2 foreign key checks, 2 increments |
| `WITH` | 5,989 to 6,926 | 3,752 to 3,891 | 1.76 | A snapshot, 2 increments, the insert, the foreign key checks |
| Upsert | 13,251 to 19,895 | 10,301 to 13,827 | 1.44 | None: the upsert commits |
| Events, with a statement trigger that upserts | 13,424 to 17,273 | 11,189 to 14,171 | 1.20 | The insert, the upsert |

The last column is derived from the plans. The profiles are flat, so the remaining cost is that of those requests. Two costs had a single cause:

- Each firing of a statement trigger parsed and planned its statements again, and looked up the transition table's name in the catalog. With shared plans, the last workload went from
  0.34 to 0.76 on 6 cores, in single runs.
- A foreign key check waited for the prepared increments of its parent, of which a hot account always has some. It now ignores them. Its gain was not measured separately.

## What remains

- `UPDATE ... FROM` and updates of several keys lock exclusively. They select their keys at the statement's snapshot, and would need the escrow operator's check for replaced rows.
- So does an `UPDATE` with a row trigger. With a `BEFORE` trigger, the metric does not count it, because its assignments are not in the update's node.
- An upsert needs its primary key as the arbiter. Transactions that insert the same new key at once lock it exclusively, and count as `changed_row`.
- Deferred constraints and `NOTIFY` cause a rerun with exclusive locks. So does a transaction after `COMMIT` that outlasts its statement list, as with a `COMMIT` in every hundredth iteration.
