-- User-defined aggregates.
SET client_min_messages = warning;
CREATE SCHEMA app;
SET search_path = app, public;
CREATE TABLE items (id int PRIMARY KEY, name text, price numeric);
SELECT create_distributed_table('items', 'id') \g /dev/null
INSERT INTO items SELECT n, nullif(chr(97 + n % 4), 'b'), n * 1.5 FROM generate_series(1, 9) AS n;
CREATE FUNCTION append_word(text, text, separator text) RETURNS text IMMUTABLE RETURN concat_ws(separator, $1, $2);
CREATE AGGREGATE join_words(word text, separator text) (SFUNC = append_word, STYPE = text);
CREATE FUNCTION keep_first(anyelement, anyelement) RETURNS anyelement STRICT LANGUAGE sql AS 'SELECT $1';
CREATE AGGREGATE first(anyelement) (SFUNC = keep_first, STYPE = anyelement, PARALLEL = safe);
CREATE AGGREGATE join_arrays(anycompatiblearray) (SFUNC = array_cat, STYPE = anycompatiblearray, INITCOND = '{}');
CREATE FUNCTION find_median(numeric[]) RETURNS float8 LANGUAGE plpgsql AS $$
BEGIN RETURN (SELECT n FROM unnest($1) AS n ORDER BY n OFFSET cardinality($1) / 2 LIMIT 1); END $$;
CREATE AGGREGATE median(numeric) (SFUNC = array_append, STYPE = numeric[], FINALFUNC = find_median, INITCOND = '{}');
CREATE FUNCTION increment(int) RETURNS int STRICT LANGUAGE plpgsql AS 'BEGIN RETURN $1 + 1; END';
CREATE AGGREGATE count_rows(*) (SFUNC = increment, STYPE = int, INITCOND = 0);
SELECT join_words(name, '-' ORDER BY id DESC), first(name ORDER BY id), first(id ORDER BY -id), join_arrays(ARRAY[id] ORDER BY id),
  median(id), app.count_rows(*) FILTER (WHERE id > 2), join_words(DISTINCT name, '+') FROM items;
SELECT join_words(name, '-'), first(name), join_arrays(ARRAY[name]), median(price), count_rows(*) FROM items WHERE id < 0;
SELECT name, median(price) FROM items GROUP BY name HAVING count_rows(*) > 1 ORDER BY median(price), name;
SELECT id, first(name) OVER recent, count_rows(*) OVER recent FROM items WINDOW recent AS (ORDER BY id ROWS 2 PRECEDING) ORDER BY id;
SELECT id, median(id) FROM items;
SELECT id FROM items WHERE median(id) > 1;
SELECT median(name) FROM items;
SELECT count_rows() FROM items;
CREATE TYPE amount AS (cents int, currency text);
CREATE FUNCTION add_amounts(a amount, b amount) RETURNS amount STRICT RETURN ROW(a.cents + b.cents, a.currency)::amount;
CREATE AGGREGATE sum(amount) (SFUNC = add_amounts, STYPE = amount);
SELECT sum((id, 'EUR')::amount), sum(id) FROM items;
CREATE VIEW medians AS SELECT median(price) FROM items;
ALTER AGGREGATE median(numeric) RENAME TO middle;
ALTER FUNCTION find_median RENAME TO find_middle;
CREATE OR REPLACE FUNCTION find_middle(numeric[]) RETURNS float8 RETURN cardinality($1);
TABLE medians;
SELECT aggfnoid::regprocedure::text, aggkind, aggtransfn, aggfinalfn, aggcombinefn, aggfinalmodify, aggtranstype::regtype, agginitval
FROM pg_aggregate WHERE aggfnoid::oid > 16383 ORDER BY 1;
\da app.*
CREATE AGGREGATE invalid(int) (SFUNC = increment, STYPE = int);
CREATE AGGREGATE invalid(*) (SFUNC = increment, STYPE = int);
CREATE AGGREGATE invalid(*) (SFUNC = increment, STYPE = int, INITCOND = 'x');
CREATE AGGREGATE invalid(*) (SFUNC = find_middle, STYPE = numeric[]);
DROP FUNCTION increment;
DROP AGGREGATE increment(int);
DROP AGGREGATE middle(numeric);
DROP AGGREGATE count_rows(*), first(anyelement);
DROP SCHEMA app CASCADE;
