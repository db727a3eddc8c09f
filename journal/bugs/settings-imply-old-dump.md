# Two settings gave a new view the meaning of an old release

**Found by:** a design review.

**Symptom:** After a superuser's `SET check_function_bodies = off; SET row_security = off`, a view of `SELECT (x).* FROM t AS x (b, a)` swapped the columns. Dumps of PostgreSQL and many migration scripts have both settings.

**Cause:** The binder took them for a dump of an earlier release, and searched the text for PostgreSQL's way of printing aliases. The guess was needed because a current dump printed old definitions in their old form.

**Fix:** Only `tessera.legacy_dump` selects an old meaning, and `tessera restore` sets it from the backup's format. The printer writes an old meaning in standard SQL: a subquery around a function whose aliases rename
its row, and a cast for an LSN that is used as text.

**Cost:** An old `pg_dump` needs the setting, which is an upgrade step. The restored row of such a function lacks the fields that its type gains later.

**Tests:** `test_unchecked_definitions_ignore_aliases`, `test_aliased_rows_keep_meaning_in_dump`, `test_dumped_query_combines_lsn_with_text`.
