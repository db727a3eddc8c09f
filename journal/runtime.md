# The event loop, the coroutine type and the cost of a message

All figures are from a 32-vCPU AMD EPYC KVM guest over loopback, with clang 19 at `-O2` and
jemalloc. Compilers ran on the same machine (load average about 30), so only the system call counts
are exact.

## Problem

A statement crosses a client socket and at least one link between nodes, and the kernel's share of
that is larger than the statement's own work. The same node code must also run in a deterministic
simulation in which a node can crash at any point.

## Our own `Task` over Asio loops

`boost::asio::awaitable` was rejected without a prototype, for two reasons:

- A simulated crash must destroy every suspended frame of one node, at once and before the objects
  that the frames use. An `awaitable` stack is owned by whichever handler is pending, so only
  destroying its `io_context` reaches all of them. `Task` frames form trees whose roots the loop
  lists, and `TaskGroup` owns its children, so a crash is one pass over that list.
- A small Asio program takes 7.5 s to compile with clang 19, and nearly every file here has a
  coroutine. Now four source files of `src/runtime` include Asio, and no interface does.

## Readiness without extra system calls

Reading Asio 1.81's `epoll_reactor::start_op` showed that both public ways to wait for input cost
one more system call per request:

| Option | Extra cost | Other drawback |
|---|---|---|
| `async_read_some` | A speculative `recv` that returns `EAGAIN` | Each idle connection pins a buffer |
| `async_wait` | `epoll_ctl` for each wait | |
| Reactor operations that never complete (chosen) | None | Uses `boost::asio::detail`, whose interface can change in any Boost release |

`DescriptorWatcher` is the only code that uses the private interface. It needs `register_descriptor`,
`start_op` and `deregister_descriptor`; replacing it with direct `epoll` calls would change no other
layer.

The first plan was to treat a short read as proof that the socket is empty. That is wrong with
edge-triggered events: if data and a FIN arrive before one poll, the short read returns the data and
no further event comes. The usual remedy, `EPOLLRDHUP`, is not in Asio's event mask. Streams set
`TCP_INQ` instead, so each `recvmsg` also reports whether bytes or a FIN remain
(test `ReportsCloseThatFollowsData`).

System calls of the protocol server (one loop, a session that only returns a constant row) under
`strace -c`, for 25,600 prepared statements from 128 pgbench clients, logins included:

| `recvmsg` (with an error) | `sendto` | `epoll_wait` | `epoll_ctl` |
|---|---|---|---|
| 26,517 (16) | 26,244 | 1,237 | 529 |

Server CPU per statement in the same setup without `strace`, 256,000 statements, alternating runs:

| Variant | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `TCP_INQ` | 13.4 µs | 11.5 µs | 13.6 µs |
| Also read until `EAGAIN` | 12.5 µs | 13.1 µs | 13.1 µs |

The saved read was expected to show, but it is below the noise of this machine: an empty read is
cheap next to the TCP send path. Asio's public operations themselves were not measured here.

One cost remains: an iteration that sleeps calls `epoll_wait` twice, because `io_context` cannot say
that the events of one poll are exhausted. It is paid per iteration, not per request, and the second
call enlarges the batch.

Timers are in an indexed heap. The kernel timer is armed only before a sleep, and only if it would
otherwise expire too late, so a timeout that is started and canceled for each call needs no system
call. `post_callback` wakes a loop only if it is about to sleep.

## Direct `epoll`

Later, `Poller` replaced the private interface. With 1,200 clients, Asio's descriptor state and our operation object
were two cache misses and a mutex per event, 1.5% of a coordinator's samples, and `recvmsg` with its control
message another 1%. With `EPOLLRDHUP`, a plain `recv` suffices, and an iteration calls `epoll_wait` once. Asio still
resolves names and connects, on the thread that waits for signals. The gain by itself is below the
noise; shared-memory.md has the runs that include it.

## Cost of an RPC

`rpc_benchmark <port> <concurrent calls> 2`: 100-byte request and response, a timeout on each call,
two loops. CPU is user plus system time of caller and callee together.

| Concurrent calls | CPU per call, four runs (µs) | Calls/s, range |
|---|---|---|
| 1 | 92.9, 25.4, 43.8, 85.3 | 8,000 to 39,000 |
| 16 | 7.1, 2.2, 2.4, 6.5 | 110,000 to 451,000 |
| 256 | 1.25, 0.96, 0.88, 1.18 | 716,000 to 1,040,000 |

The fixed cost of a batch (two writes, two reads, two wakeups) is 25 to 90 µs, and each further call
adds less than 1 µs. The spread probably depends on whether an idle core has to be woken; the runs
were not pinned. Batch size therefore decides the cost, so a connection writes once per iteration,
after the other deferred callbacks have added their messages.

## Failure semantics

- Requests wait for the handshake's answer. That costs one round trip per connection and makes
  `kNotDelivered` exact, also for a paused node, whose kernel still accepts connections.
- After a failed attempt to connect, new requests wait up to 20 ms for the next attempt instead of
  failing at once. A caller's retry loop then cannot spin, and no request fails because of an
  attempt that preceded it.
- Silence is counted in keepalive timer expirations, not in elapsed time, so a stall of the local
  loop counts as one interval.

## Client connections

Connections read into one buffer per loop and keep only small buffers of their own. 10,000 idle,
logged-in connections that had each run one statement raised the resident set from 12.2 to 38.0 MiB,
2.7 KiB each, with the same minimal session. A login with one statement costs the server 0.35 ms of
CPU; libpq 15 spends about 8 ms deriving the SCRAM key.

A disconnect does not discard the messages that preceded it, because a client may send a
CancelRequest or a last statement and close at once. Instead, whatever statement is running is
canceled every 50 ms until the input is exhausted.
