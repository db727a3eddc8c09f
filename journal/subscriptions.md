# Subscriptions

The problem: a move from PostgreSQL stopped the application's writes for the whole load.

## How changes are applied

| Option | Assessment |
|---|---|
| One local transaction for each source transaction, in order | A distributed commit takes a log sync and several round trips, so a few hundred per second. Not built |
| Many sessions, with a dependency graph of keys | Hot rows serialize it: every pgbench transaction updates one of a few branches. Readers would see states that the source never had, and the position would need one record per session. Not built |
| **All complete transactions as one, with their net effect per row, in statements over arrays** | The shards work in parallel within each statement. Hot rows collapse, readers see only states of the source, and the position is one value |

Net effects are wrong in two cases. Replica triggers must see each change, so their tables go row by row. Updates that pass unique values between rows
fail as one statement, so a failed batch is halved, and a failed transaction is repeated with its updates in order. The same halving makes a real conflict
stop exactly before its transaction.

`UPDATE ... FROM unnest` takes two rounds, and `INSERT ... ON CONFLICT` one: 230 to 320 ms against 130 to 155 ms for 5,000 rows. The upsert was rejected, because
it hides a missing row, and cannot keep an unchanged TOAST value of a NOT NULL column. PostgreSQL skips a missing row. Here it stops the subscription,
since a migration should not finish with a silent difference.

## Measurements

A development build, 3 workers with 3 replicas and 2,048 shards, and pgbench at scale 10. The publisher and both subscribers shared 4 cores of a machine with a
load average of 200, in one run, so only the CPU times mean much. `bench/run maintenance/subscription` repeats it.

| | Tessera | PostgreSQL 15 |
|---|---|---|
| Copy of a million rows | 9.3 s, of which 5.4 s in `COPY` | 3.4 s |
| Backlog of 160,000 transactions, written at 5,400 per second | 12.3 s | 7.9 s |
| CPU time per transaction | 20 µs on the coordinator, and 52 µs on the workers together | Not measured |

With scale 5, three backlogs of about 10,000 transactions were applied at 6,300, 9,700 and 9,400 per second, against PostgreSQL's 6,800, 8,900 and 9,600.
One transaction of 300 MB took 37 s with budgets of 256 MiB, and the coordinator's resident set peaked at 153 MiB.

The large backlog took 13 batches. The 320,000 updates of tellers and branches became 1,222. One coordinator loop is the limit on a large cluster.

## The copy

The snapshot of the subscription's own slot ends with the connection that has created it, so a copy could not be repeated from it. PostgreSQL gives each table its own
slot and catches it up separately. Here each attempt takes one temporary slot only for its snapshot and LSN, and the main stream omits the older commits of those tables.
That needs no second applier, but a `REFRESH` pauses the other tables.

A rewrite that committed between the snapshot and the copy's locks made the table look empty, and the copy succeeded without rows. The copy now compares
`relfilenode` in the snapshot and in the current catalog after it has the locks. `pg_relation_filenode` would need one query, but Tessera as a publisher lacks it.

A first version lost commits if the slot was created after the copy, with `create_slot = false`. The copy now requires that the slot exists.

## The position

It is a record that backups omit, not a part of the catalog entry. So a batch invalidates no cache, and a restored cluster cannot consume the original's slot.
A keepalive's position is stored before it is confirmed. That costs two small commits per second, and makes a slot that is ahead a proof of lost changes.

A restored subscription still named the slot, and dropping it dropped the slot of the original. One that has never read its publications now leaves the slot, with a warning.

## A local key for a full identity

Batches are merged by the local primary key if the publisher sends whole rows. The publisher can have two rows with that key for a moment, as in `SET id = id + 1`
under a deferrable key, and the merge took one for the other and stored wrong values. A change now joins a pending row only if its old row equals that row.

## The connection

libpq has every authentication method and TLS mode, and was already linked. Its socket is outside the `Network` interface, so subscriptions have no
simulation test or mutation. A client of our own would have allowed those, at the cost of a second implementation of SCRAM and the TLS modes.

## Subsets of `publish`

They stay refused. The stream has net effects, so it cannot tell an `INSERT` from the second half of a key change, or an `INSERT` before a `TRUNCATE` from none.
