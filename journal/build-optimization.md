# Link-time and profile-guided optimization

## Problem

Half of a transaction's CPU time is in user space, spread over hundreds of small functions
(cpu-per-transaction.md). ThinLTO had gained 4%, but made every test program slow to link.

## Options

| Option | Cost for `make build` on a fresh machine | Result |
|---|---|---|
| Train during the build | Two full builds, and a cluster that must start and run for a minute | Rejected: slow, and each build would differ |
| Train on the simulation | The same two builds | Rejected unbuilt: it runs neither the real event loop nor RocksDB |
| **Keep the profile in the repository** | A file of 0.5 MB | Chosen |

`make execution-profile` records it from the mix in three protocols, with and without skew and escrow,
three pgbench scripts, COPY, reports, JSON functions and indexes. The merge is sparse, so a function that
the training never ran has no profile, instead of being optimized for size. So has one that changed later.

Objects contain both bitcode and machine code (`-ffat-lto-objects`). Only `tessera` is linked from the
bitcode, so test programs link as quickly as before. On 32 cores, a full build took 144 s, against 136 s
for a slightly smaller tree without either optimization.

## Measurements

Several clusters ran side by side on 16 cores, with 200,000 buyers each, and took turns in runs of 1.6 s.
Both builds link protobuf and jemalloc statically. The profile was about ten commits old.

| Load | Plain | PGO and ThinLTO |
|---|---|---|
| 512 clients, µs per transaction | 120, 136, 163, 134 | 126, 125, 152, 125 |
| 10,000 transactions/s, µs per transaction | 625, 606 | 566, 562 |
| One client, transactions/s | 1,330, 1,270 | 1,510, 1,370 |

We expected 10% at the peak and got about 5%, which is within this machine's noise. The hottest
instructions are loads of shard and session state, which no code layout makes faster.
