# PostgreSQL refused Tessera's options in a dump

**Found by:** The manual of release 0.2 listed it as a limit (K47).

**Symptom:** `CREATE INDEX` with `global` and `CREATE TABLE` with `speculative_increments` failed in PostgreSQL.

**Cause:** Both were printed as storage parameters.

**Fix:** The table option is a security label. `pg_dump` saves no labels of indexes, so with an empty search path
`pg_get_indexdef` prints a comment that the parser reads as the option.

**Cost:** `pg_class.reloptions` no longer shows `speculative_increments`. A tool that strips comments from a dump makes
the index local.

**Tests:** `test_pg_dump_has_private_index_option` and `test_dump_keeps_private_options_for_tessera`.
