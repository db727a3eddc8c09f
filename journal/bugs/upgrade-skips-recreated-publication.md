# A slot of 0.4 skipped writes beside a recreated publication

**Found by:** an independent model run that tested upgrades with lagging slots.

**Symptom:** A transaction of 0.4 dropped a publication, created it again with one more table and wrote that table. After
the upgrade, the slot did not send those rows.

**Cause:** `infer_definition_changes` merged a publication's old and new definition only if they had one OID.

**Fix:** It also merges definitions with one name, including `FOR ALL TABLES`.

**Cost:** None.

**Tests:** `InferredDefinitionChanges.DroppedPublicationGetsTheTablesOfItsReplacement`.
