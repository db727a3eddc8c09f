# An upgrade changed the LSNs of earlier commits

**Found by:** an independent model run that tested upgrades with lagging subscribers.

**Symptom:** A PostgreSQL subscriber that had copied a table on release 0.4 applied the copied rows again after the upgrade.

**Cause:** The new LSN range also applied to commits from before the upgrade, which then exceeded every stored LSN.

**Fix:** The first replication command stores the current timestamp as `legacy_lsn_limit` in all slots of 0.4. Commits below
it keep their LSNs (`StreamLsnMapper`).

**Cost:** A slot has one more column, and replication commands read the slots once more. Below the limit, a commit that follows
another by 1 ns is confirmed only by a later LSN, and a start LSN plus 1 can still skip it, as in 0.4.

**Tests:** `test_released_commits_keep_their_lsns`, `StreamLsnMapper.*`.
