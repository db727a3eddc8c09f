# A repair without space for a copy of its table never ended

**Found by:** an independent model run that tested abandonments with small disks.

**Symptom:** Some shards lost a plain `ADD COLUMN`. The repair filled the disks twice per second, so writes to other tables got 53100, and the table could be neither read nor dropped.

**Cause:** Every repair rewrote its table, and a full disk only repeated that method.

**Fix:** After 53100, the repair uses the method that [keeps the rows where they are](duplicate-keys-keep-lost-column.md), and rebuilds the indexes afterwards. If even that fails, as for the replay of a rewrite,
its attempts take at most a twentieth of the time.

**Cost:** The first attempt still fills the disks. A table whose replay does not fit stays unavailable until they are enlarged, or it is [dropped](pending-replay-blocks-drop.md).

**Tests:** `test_repair_needs_no_space_for_a_copy`.
