# Replies to clients

## Problem

A coordinator spends 21 of its 34 µs per uniform transaction in the kernel. It makes one `recv` and one `send` per statement, and one
`epoll_wait` per iteration. It has no read that returns `EAGAIN`, and it neither re-arms a descriptor nor sets a timer per statement
([runtime.md](runtime.md)), so only the cost of those calls remained. Earlier estimates gave io_uring 1 to 2 µs and did not build it.

## Method

Separate runs of one build differ by up to 30% on these machines. So an experimental release build switched eight variants at random and
independently, every 250 ms, in one cluster on 16 cores of an otherwise idle machine, with 200,000 buyers. A least-squares fit over the differences between
consecutive phases gave each variant's effect on the replies per second, averaged over the settings of the others. Every audit passed.
[core-allocation.md](core-allocation.md#other-threads-avoid-the-claimed-cores) has the two variants that place threads.

| Effect in percent | Uniform, 6 generator threads | Uniform, 12 | Procedures, 6 | Kept |
|---|---|---|---|---|
| Phases, and the standard error | 499, 1.1 | 196, 0.7 | 194, 1.2 | |
| One `io_uring_enter` for the replies of an iteration | +4.0 | +4.2 | +0.5 | Yes |
| Replies ordered by the core of the client's thread | -0.5 | +5.0 | +0.1 | Yes |
| Reno instead of BBR | -0.3 | -0.3 | -0.2 | No |
| At most 12 events per poll, for a smaller working set | -3.5 | -10.0 | -0.3 | No |
| No prefetch of the session | +1.9 | +1.2 | -2.2 | No |
| Polling with `pause` instead of `sched_yield` | +2.2 | +1.0 | +0.8 | No |

With 8 coordinator loops, which are not saturated, the first two gained nothing (+0.7 and -2.3, with an error of 1.5).

## Decisions

- **The ring only makes the first attempt.** Each send has `MSG_DONTWAIT`, so it ends within the call, and no buffer or descriptor stays with
  the kernel. Whatever remains takes the ordinary path, which handles full sockets, errors, TLS, and containers that forbid io_uring.
- **The order** was removed once, after a measurement with six generator threads, which rarely sleep
  ([cpu-per-transaction.md](cpu-per-transaction.md)). It pays when the clients' threads do sleep. Remote clients gain nothing from it.
- **Not built:** reads through the ring, which need a buffer per request, and batched writes for TLS clients.
- **Not tried:** a post-link optimizer. It needs a second profile for the exact binary, and the hottest instructions are loads.

## A wrong guess

I suspected that the generator limits the uniform mix. With six threads it used 4.0 to 5.0 cores, so it does not.
