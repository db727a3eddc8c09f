# DROP OWNED dropped another role's table

**Found by:** two independent model runs, which reviewed the design and tested change feeds.

**Symptom:** A role owned the publication `orders`. `DROP OWNED` dropped another role's table `orders` with its rows, and kept the publication.

**Cause:** The command turned its descriptors back into names and kinds, and that mapping had "table" as its default.

**Fix:** It drops the descriptors that it has locked. Both mappings of kinds are switches without a default, so a new kind does not compile
until it is listed. The other commands that build a name from a descriptor (`GRANT ... IN SCHEMA`, `DROP INDEX`, `CREATE TABLE AS`) qualify it, and keep its kind.

**Test:** `test_drop_owned_drops_only_owned_objects`.
