# A deadlock through waits with many blockers was not resolved

**Found by:** the [final check](../final-check.md). No release has it.

**Symptom:** Two or three transactions waited for each other on one shard, each for a row with 60 other sharers. Beside 100 more waiters for a row that they
shared, none got 40P01 within 15 s.

**Cause:** A wait with many blockers queued one probe of another wait, and a later one replaced it. The probes of waits outside the cycle kept replacing
those of its members, and were dropped after they had gone around the cycle.

**Fix:** The longest probe stays in the queue, and finds a cycle at whichever member it reaches again. Its path grows at each step, so it must reach one.

| One run each, development builds, load average 160 | Cycle of 2 and of 3 beside 100 waiters | 100 sharers upgrade their lock | 300 sharers |
|---|---|---|---|
| Without pacing | Not measured | Over 40 s | Not measured |
| The last probe stays | Over 15 s | 1.3 s | 25 s |
| One queued probe per initiator (rejected) | 1.4 s, 2.0 s | 17 s | Over 40 s |
| **The longest probe stays** | 0.2 s, 0.2 s | 0.9 s | 9.7 s |

**Test:** `ManyBlockers.ProbesOfWaitsOutsideACycleDoNotDisplaceItsOwn`.
