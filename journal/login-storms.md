# Login storms

**Problem.** After a coordinator fails, its clients reconnect to the others at once. In 0.3, 5,000 TLS logins on one event loop
delayed established transactions by 7 to 18 s, because one iteration ran thousands of handshakes. Clients could also take every
descriptor, so that the coordinator could not reconnect to a restarted worker.

| Option | Result |
|---|---|
| One handshake per iteration of the loop | Not built: a handshake took 2.5 to 3.7 ms with P-384, which this machine's OpenSSL configuration selects. Every round trip would wait that long |
| The thread pool of the nodes' handshakes | Not built: a worker would queue behind all clients |
| A separate pool of low priority, with the other login steps in the loop's background slices | Beside 10,000 logins, a mix of 1,000 transactions/s had a maximum of 122 ms. But the pool ran all first steps before any second one, and signed for clients that had left |
| The same, with at most 8 first steps per loop in the pool | Chosen. The maxima were 173 and 146 ms, with a p99 of 34 and 51 ms, and no second below 894 transactions |

These are development builds with one loop per node, on four cores of an overloaded machine. All 10,000 logins succeeded in the one run that
waited for them. That took 57 s, in which the Python client used 51 CPU seconds, the pool 38 and the loop 6. So the client
set the pace, and the runs do not show what the limit of 8 gains. Unfinished handshakes raised the resident set to 360 to 500 MB,
which `--memory-mib` does not cover.

**A saturated coordinator.** Background slices proved wrong for the other steps. Beside 300 sessions whose statements yield, the logins got 16 steps
per pass through the background queue: one login took 0.7 to 1.4 s, and all of 2,000 simultaneous ones reached the authentication timeout. The steps now run in the
foreground, one per 200 µs of the previous iteration. In one run each, a login took 24 to 88 ms, and all 2,000 succeeded in 17 s, while an established
session's slowest update took 98 ms (154 ms before).

Time in the queues counted toward the authentication timeout of 60 s, until [a later fix](bugs/queued-logins-time-out.md). With either scheduling, 10,000 logins exceeded it on four shared cores:
the handshakes took 43 CPU seconds, and 5,339 logins succeeded in the one run that counted them.

**Descriptors.** Clients get three quarters of the limit. Closing a surplus connection at once would be cheapest, but drivers
discard an error that answers their SSLRequest, and a cancel request could not get through. So the last 64 descriptors serve
connections only up to their first message. While those are in use, new connections wait in the kernel's queue.

**Tests:** `test_connection_limits.py`.
