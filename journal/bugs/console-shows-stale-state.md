# The console shows stale or misleading state during failures

**Found by:** an independent model run that tested the console.

**State:** Fixed since. The other `console-*` entries have the fixes.

| How it shows | Cause |
|---|---|
| "Hottest shards" looks current after the coordinator's death | `refreshPanel` marks only `#shards` |
| With a paused coordinator, all panels look current, and a logout keeps the data and the token | `postRequest` has no timeout, and the logout waits for its response |
| The error of a move vanishes within a second | The refresh clears the section's first `.error`, which is `#action-result` |
| Without controllers, a dead worker is shown as alive | The last cluster map is shown as current |
| A coordinator's restart lowers the throughput history | Its share is dropped without a note |
| The throughput looks healthy while nothing commits | Failed transactions are counted, and the page does not say so |
| One statement's lock wait hides all later ones | The list has 8 rows, and a wait takes one for each shard |

**Tests:** tests/integration/monitoring/test_stale_console.py.
