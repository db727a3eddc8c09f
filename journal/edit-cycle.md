# The edit cycle and the time of CI

## Problem

A release build took about 50 core-minutes: 4.3 s for each of 685 files of about 150 lines. Four headers
reach 30% to 75% of them, so most features recompiled most files. `.ci/run` took 33 minutes on 32 cores.

All figures below are CPU seconds of single runs on a fully loaded machine. Compare them only within a table.

## Compiler flags

On six large files, release flags took 54 s, precompiled library headers with `-O1` 37 s, and an inline
threshold of 25 with those 33 s. That suggested that the back end dominates, which was wrong for typical
files. Every 24th source file, 25 in all, each time with the precompiled header:

| Flags | Time |
|---|---|
| **`-O1`, fast instruction selection, inline threshold 25** | 72 |
| The same with `-fpch-codegen` | 71 |
| The same with the fast register allocator | 70 |
| Inline threshold 0 | 74 |
| `-fno-inline` | 85 |
| `-O0`, with or without `-fpch-codegen` | 58 |

`-O0` saves only a fifth, too little for a binary that must meet the tests' timeouts. `-ftime-trace` on eight of the files
explained it. The front end takes 78% of the time, and the project's own headers 45%, mostly to instantiate the
`std::vector`, `std::variant` and `std::optional` members of their structs. No single template has over 8%.

## Unity groups

Files of one directory include nearly the same headers, so compiling them together instantiates those once.

| Eight files of | Singly | Together |
|---|---|---|
| `sql/binder` | 22.2 | 7.9 |
| `coordinator/execution` | 14.3 | 9.8 |
| `transaction/participant` | 7.2 | 5.0 |

The `dev` preset compiles up to 12 files of a directory together. `tessera` then took 15 core-minutes, including
the groups that failed at first, and without the files outside groups (generated code, the parser and `cli`), which
were in the cache. The cost is that an edit of one file recompiles its group.

| Rejected | Why |
|---|---|
| CMake's `UNITY_BUILD` | It writes absolute paths, and its groups cross directories, so a new file could make any two names collide |
| Precompiling project headers | Not built: each edit of one would recompile everything |
| Unity groups for releases or CI | They hide missing includes, and the execution profile names local functions by their file |

About 15 file-local names collided and were renamed. One collision was a defect: two headers defined
`add_drift_margin`, with margins of 1/8 and 1/9, and the linker could use either wherever it was not inlined.
The four wide headers were not narrowed.

## The compiler cache

With `target_precompile_headers`, a second checkout got 0 hits in 37 compilations, because the precompiled header
contains its own path. Reading the header from standard input was not enough: it also contains the working
directory. It is now compiled from standard input in `/`.

## CI

| Finding | Change |
|---|---|
| Six pytest processes took whole modules, and the fault tests are one module of about ten minutes | Two processes for every five cores. Tests with private clusters are distributed singly, and the fault tests start first |
| Nodes run expensive statements under `SCHED_IDLE`, whose weight is a fifth of nice 19. Beside about three compilers per core at nice 19, a test whose statement needs seconds took 617 s | Background jobs run under `SCHED_IDLE` too |
| Mutations and the sanitized simulations ran after everything else, although they use virtual time | They run beside the cluster tests |
| Modules shared a PostgreSQL server, so a result could depend on their order | Each module has its own |

As a check of the margin, 14 pytest processes ran on 4 cores beside the compilers, nine times as dense as in CI.
Three of about 2,000 tests failed: two lost a starved worker, and one missed a window of 0.7 s.

That margin was too small. Four consecutive runs beside the background jobs each [failed a test](flaky-tests.md), and in the last one
a node lacked CPU time. `make test` now runs alone, and the other targets run in parallel after it.

Distributing the fault tests singly failed that check: with all seven at once, two workloads made no progress within
30 s before any fault. They still run one at a time, which is now the lower bound for the time of pytest.
