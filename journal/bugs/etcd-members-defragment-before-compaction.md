# Members of etcd could be defragmented before their compaction

**Found by:** an independent model run that tested assumptions and design, by reading.

**Symptom:** None was observed. After a `NOSPACE` alarm, a member could keep its size, so that the alarm returned.

**Cause:** `physical` waits only on the member that gets the request. The others answered at once that the revision had been compacted.

**Fix:** Each member is asked to compact one revision further than the previous one, so each waits for its own compaction.

**Cost:** None.

**Tests:** `EtcdStoreTest.RecoversFromTheNospaceAlarm` covers one member. No test forces the race among several.
