# Hot rows collapse at the start of a load

**Found by:** a model run that measured the main job on 102 workers.

**Symptom:** the skewed mix as procedures committed 74,000 of the offered 250,000 transactions/s, and calls waited for over 30 s.

**Cause,** in part: each of 288 coordinator threads ran a statement's first 16 transactions under exclusive locks. [The analysis](../hot-row-convoys.md) has the options.

**Fix:** non-interactive transactions speculate from their first run. That ended the collapse at 72,000 transactions/s on 18 workers, but **not at 250,000 on 102**.
Interactive ones with `speculative_increments` are unchanged.

**Cost:** one rerun for each thread and statement that turns out to read after its increment of a hot row.

**Tests:** `HiddenSpeculation.FirstCallOnACoordinatorSharesTheLock` and `WrongFirstGuessCausesOneRerun`. [Claims](../claims.md) fixed the interactive form: `test_first_increment_of_a_coordinator_shares_the_lock`.
