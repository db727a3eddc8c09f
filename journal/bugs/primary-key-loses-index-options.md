# A primary key lost the storage options of its index

**Found by:** the list of known bugs.

**Symptom:** After `ADD PRIMARY KEY USING INDEX`, the catalogs and dumps omitted `fillfactor`.

**Cause:** A primary key has no index descriptor, which [stores those options](index-loses-storage-options.md).

**Fix:** The table stores them, and `LIKE` copies them. `PRIMARY KEY ... WITH (...)` no longer gives 0A000, because a dump has that form.

**Cost:** A new field in the descriptor, without a new descriptor format. Backups have format 6, because 0.7 cannot load that form.

**Tests:** `test_primary_key_loses_index_options`.
