# Tests that fail intermittently

Four consecutive runs of `.ci/run` each failed one to four of 3,650 Python tests, and never the same ones. Five were
wrong assumptions of the tests, one depended on scheduling, and one remains unexplained.

## Method

The whole suite ran twice with 12 pytest processes at load averages of 70 to 290 on 32 cores, and the tests of recovery, failovers,
commits and moves twice more. The tests that CI runs were also searched for sleeps, clocks, memory sizes and short timeouts.

| Finding | Cause | Change |
|---|---|---|
| Freed pages were not retained | Retention needs 15% of a core for 3 s | The decision is a class with unit tests, and the test on processes is exclusive |
| No rerun of a speculative transaction in 60 s | It needed 16 commits of other clients within a sleep of 50 ms | The test's session makes those commits |
| pgbench processed no transaction | Its logins took the whole `--time` | Fixed numbers of transactions |
| Three tests exceeded 240 s, and a fault workload made no progress in 30 s | Overload. Each passed in the other run, in at most 63 s | None |
| Waiters ordered by sleeps of 50 ms, a response that raced 400 handshakes, and a pg-boss handler that could complete its job's retry | Found by reading | Lock waits, the order of epoll events, and one job per handler |

A wrong guess: that false suspicions cause many 40001 errors under load. Among 241 clusters of the tests of SQL, clients and hot rows,
only those with injected faults had a suspicion.

## The paused worker that was gone

One test found that its stopped worker had exited, without a log line. The cause is still unknown.

| Hypothesis | Assessment |
|---|---|
| A watchdog | No thread of a stopped process runs |
| SIGHUP to an orphaned process group | It would have reached the test and all of its nodes, which share one group in that test |
| The OOM killer | The kernel's log has no such entry |
| SIGKILL to a recycled pid | Possible: with `pid_max` at 32,768, pids wrap about once a minute under load. But in a whole run with a preloaded `kill`, no SIGKILL had a dead target. One cleanup could send one after a failure, and now checks first |

Only SIGKILL ends a stopped process, so the signal probably came from outside the suite. The harness now reports the exit statuses of stopped nodes.
