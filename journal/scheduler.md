# Scheduling long statements

## Problem

An `ILIKE` join or `factorial` over a few rows held a worker's event loop for seconds, so the worker
missed heartbeats. Operators yielded between batches, and a call moved to a thread only if its arguments
were large, which says little about its cost. Every long statement also got a slice in each iteration of
the loop, so the delay of short statements grew with their number.

## Options

| Option | Assessment |
|---|---|
| A cost estimate for each function | Every new function needs one, and a wrong one stalls a node. |
| All expressions on a thread pool | Adds two thread switches to each step of a short statement. |
| Switch stacks in a signal handler | Unsafe inside the allocator, GMP and RE2. |
| Leave the computation on its thread, and move the loop | Chosen. It needs no estimate, and a short step costs two stack switches and one atomic exchange. |

Only the last option was built. Its standby thread waits on a timer of the loop's CPU clock, so an idle
node has no wakeups. The kernel's tick (4 ms at 250 Hz) bounds how early a long step is detected.

Tasks that have used 2 ms wait in one background queue, of which an iteration runs at most one slice.

The effect on the mix's throughput and p99 has not been measured.
