# SERIALIZABLE forgot reads after ROLLBACK TO

**Found by:** an independent model run that tested the transaction core.

**How it showed:** Two write skews committed. In one, a rolled-back `DELETE` had proved that a parent has no children.
In the other, a rolled-back escrow increment had returned a price.

**Cause:** Both reads were left out of the read set because a lock protected them. `ROLLBACK TO` recorded only the rows
whose locks it released: not the searched children, and not rows whose locks it merely weakened.

**Fix:** Under a savepoint, the search for referencing rows also runs at SERIALIZABLE. A rollback records each row whose
lock it downgrades or whose increment it undoes.

**Cost:** One more search for each such check, and 40001 if the searched range changes. Without an index on the foreign
key, that range is the whole table.

**Tests:** `test_serializable_forgets_foreign_key_check_after_rollback`,
`test_serializable_forgets_escrow_read_after_rollback`.
