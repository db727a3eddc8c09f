# A cached shape changed the meaning of a literal

**Found by:** an independent model run that compared query results with PostgreSQL 15.

**How it showed:** From its third run on, `'2025-06-10 18:03' BETWEEN a_date AND a_timestamptz` dropped the time, so an
`UPDATE` changed rows that did not match. `UNION DISTINCT SELECT DISTINCT ON (1)` returned one row.

**Cause:** A shape was accepted if its plan looked like that of the text. But a literal can be parsed as several types,
or select an output column, and a parameter cannot.

**Fix:** The binder records the types as which it has parsed each literal. A shape is cached only if each replaced
string had exactly its parameter's type, and no replaced number selected a column. That also covers `date('...')`, which
is a cast for a literal. The lexer now recognizes `SELECT` after `DISTINCT`.

**Cost:** A statement is bound once more when its shape enters the cache.

**Tests:** tests/sql/cases/literals_with_several_types.sql, `test_cached_between_literal_gets_first_type` and
`test_cached_distinct_on_position_becomes_parameter`. `test_output_of_cached_shapes_equals_postgres` and the generated
queries run each statement both ways.
