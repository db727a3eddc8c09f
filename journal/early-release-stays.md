# Why default tables keep early release and hidden speculation

Release 0.4 weakened two sentences of 0.3, which are W8 and W9 in the [promises](promises.md). Both can be restored by removing a mechanism. This entry says why they are not.

| | What a client can observe | Without the mechanism |
|---|---|---|
| Early release (W8, B70) | A failure that aborts a writer gives its successors 40001, or 08007 if it stays in doubt. `pg_locks` can briefly list two holders | One listing serves 423 instead of 571 interactive checkouts per second in the [simulation](hot-rows.md#default-tables) |
| Hidden speculation (W9) | A rerun skips sequence values and starts its timeouts again | One listing serves 551 instead of 19,701 calls per second there. The main job needs 3,150 |

Neither gives a wrong answer. A successor's answer waits if it depends on the outcome, no session can miss the predecessor's commit, and the successor never commits without it.
The errors need a node failure, for which the brief allows a retryable error. PostgreSQL promises no sequence without gaps.

So the removal would cost the main job its skewed load, and prevent no loss and no wrong result. An [attempt](bugs/expired-windows-collapse-hot-rows.md) to keep one deadline for all runs canceled statements that PostgreSQL completes.
The figures are those of the earlier entry. No build without the mechanisms was measured again.
