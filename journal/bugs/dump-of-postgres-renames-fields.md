# Column aliases had the meaning of earlier releases in text that they had not printed (B24)

**Found by:** the list of known bugs.

**Symptom:** In a dump of PostgreSQL, `to_jsonb(r.*) FROM f() r(number)` had the key `number`. In any superuser's script with `check_function_bodies` off,
the same happened, and `(alias).*` in a view ignored the column aliases of a table.

**Cause:** That setting alone [selected the meaning of 0.6](upgrade-changes-aliased-rows.md), which Tessera's own dumps need.

**Fix:** That meaning also needs `row_security` off or an empty `search_path`, which `pg_dump` and `tessera restore` both set. Within a dump, the text tells its origin:
PostgreSQL prints `f() r(number)`, and every release of Tessera `f() AS r (number)`. The first form is stored with `ROWS FROM`.

**Cost:** Release 0.4 dumped an unquoted body as its user wrote it, which can be PostgreSQL's form. `tessera restore` sets `tessera.legacy_dump` for it, but the user of `psql` must do so.

**Tests:** `test_alias_renames_field_in_dump_of_postgres`, which now loads a real dump, and `test_unchecked_definitions_ignore_aliases`.

**Not a bug:** After an upgrade from 0.5, a quoted body with such a row returns the type's field names. Six such bodies gave the results of PostgreSQL 15; the output of two more was not kept.
A quoted body is bound at each call, so it got [that fix](alias-renames-field-of-function-row.md) like any query.
