# A replaced primary key got another name

**Found by:** an independent model run that tested migrations.

**Symptom:** `DROP CONSTRAINT orders_pkey, ADD PRIMARY KEY (...)` named the key `orders_pkey1`, so SQL that names `orders_pkey` failed.

**Cause:** Both actions share one rewrite, so the catalog still had the dropped name.

**Fix:** That name counts as free.

**Cost:** None.

**Tests:** `test_replaced_primary_key_keeps_name`.
