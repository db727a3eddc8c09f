# Latency when a coordinator is killed

## Problem

With one of two coordinators killed at 60% of the peak, the p99 of `latency_events.py` was 606 ms. The target is 100.

## Cause

The suspects were the survivor's logins, its cold spare loops, and the dead coordinator's locks. The timeline ruled out a lack of
capacity: at 51,000 offered transactions/s, the rate fell to between 4,000 and 16,000 for half a second, although half of the
clients were still connected.

The generator started one thread for each of its 256 lost connections. libpq computes 4,096 HMACs per SCRAM login, so
those threads outweighed the six that run transactions, even at a lower priority. The server stores the derived key, and computes only two HMACs.
I did not profile the stall; the evidence is that it ended when only the generator changed.

## Changes

Both are in `tessera bench`, and neither in the server. These are single runs on a machine that was also compiling.

| Generator | Offered tps | p99, ms | Slowest, ms |
|---|---|---|---|
| One thread per login | 51,298 | 745 | 1,433 |
| Four login threads per endpoint | 19,317 | 71 | 1,669 |
| And an interrupted transaction is retried on any free connection, as in a pool | 30,570 | 45 | 109 |

Three runs of 5 s on an idle machine, at 79,000 to 85,000 offered transactions/s, had a p99 of 95, 110 and 101 ms, and the slowest transaction took 188.
The rate falls to about 40% for 100 ms, and the queue then drains within 400 ms. I did not find what limits those first 100 ms.

An application that reopens all of its connections at once pays the same CPU time on its own machine.
