# A repair left a sequence that belonged to a dropped column

**Found by:** a rerun of the probes of an independent model run that tested abandonments.

**Symptom:** Shard 0 lost `DROP COLUMN` of a `serial` column and a later rewrite. After the repair, the restore of a backup failed at `ALTER SEQUENCE OWNED BY`.

**Cause:** The repair adopted the rewrite's definition, without that column, while the catalog still had the sequence.

**Fix:** The sequence loses its owning column.

**Cost:** The unused sequence remains.

**Tests:** `AbandonmentRepair.DetachesTheSequenceOfADroppedColumn`.
