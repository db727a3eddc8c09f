# A node merged huge pages on a host that has them disabled

**Found by:** an independent model run that tested assumptions and design, by reading.

**Symptom:** None was observed. With transparent huge pages set to `never`, a busy node would still get them, with the stalls of compaction.

**Cause:** `MADV_COLLAPSE` ignores that setting (madvise(2)).

**Fix:** A node reads the setting once, and then neither retains nor merges pages.

**Cost:** None.

**Tests:** None: a test cannot change the host's setting.
