# A rename of a referenced table gives 40P01 to a concurrent INSERT

**Found by:** an independent model run that tested statements beside renames.

**Symptom:** One `ALTER TABLE parent RENAME` gives 40P01 to an autocommit `INSERT` into a table that references it. In PostgreSQL, the
`INSERT` waits and succeeds.

**Cause:** `rename_in_foreign_keys` changes, and so locks, each referencing table while it holds the referenced one. The `INSERT`
holds the referencing table, and waits for the referenced one in its foreign key check.

**Fix:** Foreign keys store [OIDs](../oid-catalog.md), so a rename changes no other table.

**Test:** `test_child_insert_deadlocks_with_parent_rename`.
