# A restored cluster gave 22023 for the source's later transaction ids

**Found by:** an independent model run that tested backups.

**Symptom:** After three abandonments that followed the backup, a lookup gave 22023 instead of NULL.

**Cause:** Each abandonment skips 1024 blocks of ids, and a restore skips fewer than 3072, so that ids stay below 2^53.

**Fix:** A restored cluster gives NULL for an id that it has not assigned yet.

**Cost:** It does so for an invented id too.

**Tests:** `test_restored_cluster_gives_wrong_verdicts`.
