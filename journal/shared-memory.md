# Shared memory between the nodes of one machine

## Problem

At the peak on 16 cores, `send`, `recvmsg` and the wakeups that they cause were 18% of the workers' samples,
all of them for messages between processes of the same machine. A loopback `send` runs the whole receive
path of TCP. Unix-domain sockets had gained nothing at the peak (cpu-per-transaction.md), because they
still need two system calls per batch.

## Design

The connecting side of a loopback RPC connection creates a `memfd` with two rings of 256 KiB, and offers it in the
handshake. The other side opens it through `/proc/PID/fd`, so no descriptor passing and no file name is needed.
If that fails, as for another user or container, both keep the socket. Connections of failure detection always do.

- A loop polls the rings that it has used in the last 5 to 10 ms, once per iteration. For the others, and before
  it sleeps, it sets a flag that asks the writer for a signal. Two busy loops thus make no system call, and
  an idle connection costs a poll nothing.
- The socket stays open and reports the close, so a killed process looks as it did. The reader first
  drains the ring. Keepalives pass through the ring, so a paused process times out as it did.
- Smaller rings would save memory, but a loop with iterations of 1 ms could then pass only 64 MB/s per 64 KiB.

Firewall rules and `netem` on loopback no longer affect these messages. The fault suite partitions
network namespaces, whose addresses are not loopback.

## Measurements

Eight-core virtual machines with noisy hosts; the uniform mix; µs of server CPU per transaction.

| Variant | Peak, machine 1 | Peak, machine 2 | 7,000 transactions/s, three runs | One client, three runs |
|---|---|---|---|---|
| Sockets | 127 (39,600/s) | 121 (35,000/s) | 541, 533, 555 | 1,867, 2,105, 2,005 |
| Rings; the signal is a byte on the socket | 116 (41,900/s) | 125 (35,700/s) | 535, 528, 528 | 1,938, 2,116, 1,838 |
| Rings; the signal is a byte in a pipe (chosen) | | | 524, 499, 512 | 1,818, 1,422, 1,637 |

The peak has 3 worker loops and 2 coordinator loops, and the light loads 8 and 6. The last row also has direct `epoll`
(runtime.md) and prefetching, which I did not separate from the pipe.

At the peak, the workers' `send` and `recvmsg` fell to 3% of their samples. Throughput rose less, because the
coordinators are the limit, and most of their system calls are for clients. A signal on the socket gained nothing at light
load: it is a whole TCP segment, and reading it sent an acknowledgement, which alone was 5% of a coordinator's samples.
An `eventfd` would be cheaper than a pipe, but cannot be opened through `/proc`.

cpu-per-transaction.md has the combined result on 16 cores.
