# Several conversions and functions gave other values

**Found by:** an independent model run that compared query results with PostgreSQL 15. The last three were documented
limits.

**How it showed:** `nullif(date, timestamp)` returned a timestamp. The text `'90'` cast to `interval day` was 90 days,
and `'2025-03-09'` was an interval. `inet || text` lacked `/32`. The time zone `ICT-7` was printed as `+07`. `max` kept
the first of equal intervals. `string_agg` sorted citext without its case, a cast of `json` to `name` had no collation,
and `\s`, `[:print:]` and their like matched only ASCII.

**Cause:** Each had its own rule that differed from PostgreSQL's.

**Fix:** Each follows PostgreSQL's rule. A view of an older release keeps its column types through a cast. `[:print:]`,
`[:graph:]` and `[:punct:]` use Unicode's categories, which differ from the C library's tables for some marks and
symbols.

**Cost:** Requests to workers carry the zone's abbreviation. Generated columns keep their stored values until their rows
are updated.

**Tests:** tests/sql/cases/mixed_type_results.sql, tests/sql/cases/citext.sql, tests/sql/test_unicode_text.py and
tests/integration/queries/test_types.py.
