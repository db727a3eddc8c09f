# Sequences

## Problem

`nextval` must be durable and non-transactional, must work for a sequence that the calling
transaction has just created, and must not cost a log sync per row. Applications and their tests
also expect 1, 2, 3 from a new table, whichever connection inserts.

## Options

The rejected options were compared on paper only.

- **A one-row relation per sequence.** The separate transaction that advances it would wait for the
  relation lock of the uncommitted `CREATE`, which belongs to its own caller.
- **Blocks from the controller.** That puts etcd on a transaction's path.
- **Rows of one built-in distributed table, keyed by the sequence's id (chosen).** The first
  `nextval` creates the row with an upsert, so the definition can be uncommitted. `RESTART IDENTITY`
  is a new id, which makes it transactional for free.

The row stores a base and a count of reserved values, not the last value. A reservation is then one
addition in one autocommit request, and limits and cycles are arithmetic on the coordinator.

## Range size

A fixed range per event loop gives the second connection 1,001 as its first id. A fixed size of one
costs a replicated log sync per row. So the size is one until a loop has needed 32 values in quick succession
(`ReservationSizer`). It stays below 1/65,536 of the sequence's values, so a
`smallserial` never loses any to a restart.

The first rule required 32 reservations within a second. A reservation that takes over 31 ms never got there, so all inserts of a loop waited for
one commit each. Now the intervals are relative to the duration of the last reservation, a reservation covers all waiting sessions, and a range lasts at least 100 reservations' time.
Prefetching the next range was not built: it could save at most that 1%.

`bench/run workloads/serial_inserts` gives the rate with a `bigserial` key relative to a given key. These are development builds on 4 cores, shared with other jobs:

| Version | 64 clients, 40 ms added to each round trip | 256 clients, saturated cores |
|---|---|---|
| First rule (d8a0048a) | 0.08, 0.08 (17 inserts/s), without a warmup | 1.04, 0.90, 0.84 |
| Relative intervals, growth after 32 reservations by a factor of 2 | 0.61, 0.59, without a warmup: the growth took most of the 10 s | |
| Growth after 32 values, by a factor of 4 at first | 0.99, 1.00, 0.99 (400 inserts/s), after 4 s of warmup | 0.87, 1.04, 0.98, 0.93, 1.23, 0.98 |

The noise of the last column exceeds the target of 5%; its last median is 0.98. Nothing was measured on 40 workers.

## Known cost

`DROP` leaves the state row, four integers, unless the sequence is temporary. Deleting it in the dropping transaction would let a
`nextval`, whose separate transaction the deadlock detector does not connect with its caller, wait
in an undetected cycle. Deleting it afterwards would let a late `nextval` start again from 1.

## Measurement

Autocommit single-row inserts from 32 pgbench clients, 2 s per run, alternating a `bigserial` key
with an explicit random one, on a machine that other jobs saturated:

| Version | Serial / explicit throughput in three runs |
|---|---|
| Any session function forces a separate commit request | 1.21, 0.40, 1.05 |
| An `INSERT` commits in its own request, because its functions have all run | 1.06, 1.00, 1.06 |

The noise exceeds the difference between the versions. The runs show only that the sequence does not
serialize the inserts.
