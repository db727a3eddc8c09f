# A foreign key kept its index after ALTER COLUMN TYPE

**Found by:** an independent model run that tested the fixes of row locks and key dependencies.

**Symptom:** After a type change of the referenced column, `DROP INDEX ... CASCADE` of a unique index that was older
than the primary key dropped a foreign key that PostgreSQL and release 0.2 keep.

**Cause:** PostgreSQL creates the column's constraints again, then its other indexes, and then the foreign keys, each
of which selects the lowest OID. Tessera kept the [recorded index](dropped-key-keeps-foreign-key.md).

**Fix:** The type change moves each foreign key that references the column to the oldest matching constraint, if there
is one. The indexes keep their OIDs.

**Cost:** One more version of both tables for each key that moves.

**Tests:** `test_type_change_keeps_foreign_key_on_old_index`.
