# pg_stat_activity listed a client with pid 0 after a sequence was dropped

**Found by:** an independent model run that reviewed the [removal of sequence states](state-of-dropped-relations-remains.md).

**Symptom:** For 25 s, the view had an idle `client backend` that could not be terminated.

**Cause:** The removal kept its internal session during its delay.

**Fix:** It reads in one session, waits without any, and deletes in another. Those two are still listed while they run.

**Tests:** `test_sequence_removal_appears_as_client`.
