# A restored identity column repeated its values

**Found by:** An independent model run that tested drivers and ORMs.

**Symptom:** A `serial` column became an identity and kept its old sequence. After a restore it continued from that
sequence, and repeated ids. `RESTART` and `DROP IDENTITY` also affected the old sequence.

**Cause:** Every sequence that an identity column owned counted as the identity's, and `pg_depend` listed only a
column's first sequence.

**Fix:** The identity's sequence is the one that the column's default names, and `pg_depend` lists all. An earlier
backup of such a column has the wrong sequence, so its restore needs a `setval`.

**Tests:** `test_identity_uses_serial_sequence`, which checks the `pg_depend` rows that dumps use. A backup and its
restore were checked once.
