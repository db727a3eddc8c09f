# Checking combined features against a model

148,750 seeds of the simulation passed on release 0.1, which applied statements twice and committed
transactions that it reported as failed. Each workload used one feature, mostly in explicit blocks of
simple queries, and these bugs need two or three features together. `tests/simulation/model`
generates such combinations.

## The model

Every write has an id, and every row records the ids that were applied to it. The final rows then say
how often each statement took effect, and each read says which transactions its snapshot includes.

| Option | Why it was chosen or not |
|---|---|
| Check only sums | A transfer that is applied twice conserves the sum, and a wrong sum names no statement. |
| Replay the history on a reference database | It needs the commit order, which clients do not see. |
| Append the id to a text column | Chosen for plain rows. It also gives the order of writes, and so dependency cycles. |
| Add a random token to an escrow column | Decoding it is a subset-sum search. |
| Add 10^k to a `numeric` escrow column | Chosen: digit k counts the applications of write k, and the update stays an increment. |

Each seed draws its own mix, distributions and indexes. The links of one coordinator are also delayed
by up to 150 ms, so that DDL from the other one can commit between two requests of one statement.

## Seeds to detection on release 0.1

Seeds 1 to 150 of `MixedFeatures` and of `IndexChanges`; 83 of the 300 runs failed.

| Violation | First seed | Runs |
|---|---|---|
| Another transaction took the reserved id | `MixedFeatures` 1 | 63 |
| A stored commit has the status `aborted` | `MixedFeatures` 1 | 4 |
| A commit was reported as failed | `MixedFeatures` 13 | 21 |
| A statement was applied twice | `IndexChanges` 29 | 2 |
| Clients wait forever | `MixedFeatures` 95 | 1 |
| A constraint is violated | `IndexChanges` 121 | 2 |

The repeated statement stays rare. Three mixes found it in 1 of 60 seeds each: all kinds of DDL, only
concurrent index changes, and those with all delays on one coordinator. The default seeds are too few
for races of that rarity, so run several hundred after a change of the transaction code.

A seed takes about 1.1 core-seconds, with some 450 committed transactions. A quarter of the profile
was glibc's allocator, so the program links jemalloc.

## What it found after those fixes

1 of 1,020 runs stored a write that had been rolled back. The undo of a statement failed with 40001,
and the client ran `ROLLBACK TO`. The driver had marked the shards as undone when it sent the first
undo, so it sent no second one, and `COMMIT` succeeded. A shard whose undo has failed now receives the
next one.

## A use-after-free under AddressSanitizer

One of the ten seeds that CI runs under the sanitizer read a freed key:
the first increment of a row read the store with a view of its lock table entry, and an abort erased the entry during a
cache fill. The read's result was discarded, so no history check could see it. The read now owns its key.
