-- Definitions, overloads, arguments and results of stored functions.
SET client_min_messages = warning;
CREATE SCHEMA app;
SET search_path = app, public;
CREATE TABLE items (id int PRIMARY KEY, name text, price numeric(8, 2));
SELECT create_distributed_table('items', 'id') \g /dev/null
INSERT INTO items SELECT n, 'item ' || n, n * 1.5 FROM generate_series(1, 6) AS n;
CREATE FUNCTION add_numbers(a int, b int DEFAULT 10) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT a + $2';
CREATE FUNCTION add_numbers(a numeric, b numeric) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN a + b; END';
SELECT add_numbers(1), add_numbers(1, 2), add_numbers(b => 5, a => 1), add_numbers(1.5, 2), app.add_numbers(NULL);
SELECT add_numbers('1', '2');
SELECT add_numbers(true);
SELECT add_numbers(c => 1);
SELECT add_numbers(a => 1, 2);
SELECT add_numbers(DISTINCT 1);
SELECT app.missing_function(1);
CALL add_numbers(1);
SELECT add_numbers(id % 2), add_numbers(id % 2, 0.5), count(*) FROM items GROUP BY add_numbers(id % 2), add_numbers(id % 2, 0.5) ORDER BY 1;
SELECT id FROM items WHERE add_numbers(price, 1) = '4.00' OR id = add_numbers(2, 3) ORDER BY add_numbers(price, 0) DESC;
SELECT sum(length(add_numbers(price, id))), max(add_numbers(id)) FROM items;
SELECT a.id, b.id FROM items a JOIN items b ON add_numbers(a.price, 1.5) = b.price::text ORDER BY 1;
SELECT id, lag(add_numbers(price, 1)) OVER (ORDER BY add_numbers(price, 0)) FROM items ORDER BY 1;
CREATE FUNCTION describe_number(n int) RETURNS text STRICT LANGUAGE sql RETURN coalesce(n::text, 'none');
SELECT describe_number(NULL) IS NULL, describe_number(3), describe_number(nullif(id, 1)) FROM items ORDER BY id;
CREATE SEQUENCE numbers;
CREATE FUNCTION double_number(n bigint) RETURNS bigint LANGUAGE sql AS 'SELECT CASE n WHEN 0 THEN n ELSE n + n END';
SELECT double_number(nextval('numbers')), double_number(double_number(nextval('numbers')));
CREATE FUNCTION length(value int) RETURNS int LANGUAGE sql RETURN -length(value::text);
SELECT length(125), length('125'), length(max(id)) FROM items;

CREATE FUNCTION join_words(separator text, VARIADIC words text[]) RETURNS text LANGUAGE plpgsql AS $$
BEGIN RETURN array_to_string(words, separator); END $$;
SELECT join_words('-', 'a', 'b'), join_words('-', VARIADIC ARRAY['c', 'd']), join_words('-', VARIADIC '{e,f}'),
  join_words(separator => '+', VARIADIC words => ARRAY['g', 'h']);
SELECT join_words('-');
CREATE FUNCTION get_first(elements anyarray, fallback anyelement DEFAULT NULL) RETURNS anyelement LANGUAGE plpgsql AS $$
DECLARE result ALIAS FOR $0; copy fallback%TYPE := fallback;
BEGIN result := coalesce(elements[1], copy); RETURN result; END $$;
SELECT get_first(ARRAY[2, 3]), get_first('{}'::text[], 'x'), get_first(ARRAY[date '2020-01-02']);
SELECT get_first(ARRAY[1], 'x'::text);
SELECT get_first('{1}');
CREATE FUNCTION make_pair(anycompatible, anycompatible) RETURNS anycompatiblearray LANGUAGE sql AS 'SELECT ARRAY[$1, $2]';
SELECT make_pair(1, 2.5), make_pair('a', 'b');

CREATE FUNCTION divide(a int, INOUT b int, OUT remainder int, OUT text) LANGUAGE plpgsql AS $$
BEGIN remainder := a % b; b := a / b; $4 := 'done'; END $$;
SELECT divide(7, 2), (divide(9, 4)).remainder;
SELECT id, d.* FROM items, divide(id, 2) AS d ORDER BY id;
CREATE FUNCTION get_item(item_id items.id%TYPE) RETURNS items STABLE LANGUAGE sql AS 'SELECT * FROM items WHERE id = item_id';
CREATE FUNCTION get_label(item items, OUT label text) LANGUAGE sql AS $$ SELECT item.name || ': ' || $1.price $$;
SELECT get_item(2), get_item(9) IS NULL, get_label(get_item(3)), get_label(ROW(1, 'x', 2));
SELECT * FROM get_item(4), get_label(get_item(1));
SELECT get_label(items), get_label(items.*) FROM items WHERE id < 3 ORDER BY id;
CREATE FUNCTION list_items(max_id int) RETURNS SETOF items LANGUAGE plpgsql AS $$
DECLARE item record;
BEGIN
  RETURN QUERY SELECT * FROM items WHERE id < max_id ORDER BY id;
  IF NOT FOUND THEN RETURN; END IF;
  FOR item IN SELECT * FROM items WHERE id = max_id LOOP RETURN NEXT item; END LOOP;
  RETURN QUERY EXECUTE 'SELECT * FROM items WHERE id = $1' USING 6;
END $$;
SELECT * FROM list_items(3) WITH ORDINALITY;
SELECT id, list_items(id) FROM items WHERE id < 3 ORDER BY 1, 2;
SELECT i.id, count(l.id) FROM items i LEFT JOIN LATERAL list_items(i.id) l ON true GROUP BY 1 ORDER BY 1;
CREATE FUNCTION list_squares(n int) RETURNS TABLE (root int, square bigint) STRICT LANGUAGE plpgsql AS $$
BEGIN FOR i IN 1..n LOOP root := i; square := i * i; RETURN NEXT; END LOOP; END $$;
SELECT * FROM list_squares(3) UNION ALL SELECT * FROM list_squares(NULL);
CREATE FUNCTION list_arrays() RETURNS SETOF int[] STABLE LANGUAGE sql AS 'SELECT ARRAY[id, id] FROM items ORDER BY id LIMIT 2';
SELECT list_arrays(), * FROM list_arrays() AS pair;
SELECT name FROM items WHERE id IN (SELECT root FROM list_squares(2)) ORDER BY 1;
CREATE FUNCTION list_records() RETURNS SETOF record LANGUAGE sql AS $$ VALUES (1, 'a'), (2, 'b') $$;
SELECT * FROM list_records() AS r (id int, name text);
SELECT * FROM list_records();
SELECT * FROM list_records() AS r (id int);
ALTER TABLE items ADD COLUMN note text DEFAULT 'new';
SELECT * FROM get_item(1) UNION ALL SELECT * FROM list_items(2);

CREATE VIEW item_names AS SELECT id FROM items;
CREATE FUNCTION list_names() RETURNS SETOF item_names LANGUAGE sql AS 'SELECT * FROM item_names WHERE id = 1';
SELECT * FROM list_names();
CREATE OR REPLACE VIEW item_names AS SELECT id, name FROM items;
SELECT * FROM list_names();
DROP VIEW item_names;
CREATE TYPE cart AS (first items, others items[]);
CREATE FUNCTION pg_temp.fill_cart(OUT cart cart, OUT id int, OUT name text) LANGUAGE plpgsql AS $$
BEGIN
  cart.first.price := '1.234'; cart.others[2].name := 'two'; cart.others[2].id := 2;
  FOREACH id, name IN ARRAY cart.others LOOP END LOOP;
END $$;
SELECT * FROM pg_temp.fill_cart();
SELECT fill_cart();
SELECT int2send(1::int2), int4send(-2), int8send(3), uuid_send('00000000-0000-0000-0000-0000000000ff');

CREATE FUNCTION permute(offsets int[]) RETURNS int[] LANGUAGE plpgsql AS $$
DECLARE result int[] := '{1}';
BEGIN
  FOR i IN 2..8 LOOP
    result[i] := coalesce(result[offsets[i % 3]], result[i + 5], -1) + result[i - 1];
    result[1] := CASE WHEN i <> 4 THEN coalesce(result[8 / (i - 4)], 0) ELSE cardinality(result) + result[2] END;
    result[2] := CASE WHEN i <> 4 THEN coalesce(result[8 / (i - 4)], 0) ELSE 3 END;
  END LOOP;
  RETURN result;
END $$;
SELECT permute('{1,2}'), permute('[0:2]={2,NULL,1}'), permute(NULL);
CREATE FUNCTION compute_factorial(n int) RETURNS numeric LANGUAGE sql AS 'SELECT CASE WHEN n < 2 THEN 1 ELSE n * compute_factorial(n - 1) END';
SELECT compute_factorial(20);
SELECT compute_factorial(1000000);
CREATE FUNCTION return_nothing() RETURNS int LANGUAGE plpgsql AS 'BEGIN END';
SELECT return_nothing();
CREATE FUNCTION return_void() RETURNS void LANGUAGE plpgsql AS 'BEGIN END';
SELECT return_void(), return_void() IS NULL;
CREATE FUNCTION return_short_row() RETURNS items LANGUAGE plpgsql AS 'BEGIN RETURN ROW(1, 2); END';
SELECT return_short_row();
CREATE PROCEDURE rename_item(item_id int, INOUT new_name text) BEGIN ATOMIC
  UPDATE items SET name = upper(new_name) WHERE id = item_id RETURNING name;
END;
CALL rename_item(add_numbers(0.0, 1)::numeric::int, 'first');
SELECT rename_item(1, 'x');
SET search_path = '';
CALL app.rename_item(2, 'second');
SET search_path = app, public;

CREATE FUNCTION open_items(name refcursor) RETURNS refcursor LANGUAGE plpgsql AS $$
BEGIN OPEN name FOR SELECT id FROM items ORDER BY id; RETURN name; END $$;
BEGIN;
SELECT open_items('page');
FETCH 2 FROM page;
SELECT open_items('page');
ROLLBACK;
CREATE FUNCTION read_cursors() RETURNS SETOF int LANGUAGE plpgsql AS $$
DECLARE bound SCROLL CURSOR (min_id int) FOR SELECT id FROM items WHERE id >= min_id ORDER BY id; other refcursor; n int;
BEGIN
  FOR item IN bound(5) LOOP RETURN NEXT item.id; END LOOP;
  OPEN bound(min_id := 2);
  FETCH LAST FROM bound INTO n; RETURN NEXT n;
  MOVE BACKWARD 2 FROM bound;
  FETCH PRIOR FROM bound INTO n; RETURN NEXT n;
  CLOSE bound;
  OPEN other FOR EXECUTE 'SELECT id FROM items WHERE id < $1 ORDER BY id FOR UPDATE' USING 3;
  LOOP FETCH other INTO n; EXIT WHEN NOT FOUND; RETURN NEXT n; END LOOP;
  CLOSE other;
  BEGIN CLOSE other; EXCEPTION WHEN invalid_cursor_name THEN RETURN NEXT -1; END;
END $$;
SELECT read_cursors();

CREATE FUNCTION invalid() RETURNS int LANGUAGE sql AS 'SELECT true';
CREATE FUNCTION invalid() RETURNS int LANGUAGE sql AS 'SELECT 1, 2';
CREATE FUNCTION invalid() RETURNS int LANGUAGE sql AS 'DELETE FROM items';
CREATE FUNCTION invalid() RETURNS int LANGUAGE sql AS 'SELECT id FROM missing_table';
CREATE FUNCTION invalid(int) RETURNS int LANGUAGE sql AS 'SELECT $2';
CREATE FUNCTION invalid(int) RETURNS anyelement LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION invalid(OUT a int) RETURNS text LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION invalid(VARIADIC a int) RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION return_void() RETURNS void LANGUAGE sql AS '';
CREATE OR REPLACE FUNCTION return_void() RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE OR REPLACE PROCEDURE return_void() LANGUAGE sql AS '';
DROP PROCEDURE return_void();
DROP FUNCTION add_numbers;
DROP FUNCTION IF EXISTS missing_function(int), return_void;
ALTER FUNCTION list_squares STABLE PARALLEL SAFE COST 5 ROWS 7 SET search_path = public, "A b" SET work_mem = '8MB';
COMMENT ON FUNCTION list_squares(int) IS 'squares';
SELECT obj_description('list_squares'::regproc, 'pg_proc');
SELECT proname, prokind, provolatile, proisstrict, proretset, prorettype::regtype, provariadic, pronargs, pronargdefaults, proargmodes, proargnames, proconfig
FROM pg_proc WHERE pronamespace = 'app'::regnamespace ORDER BY 1, 3;
SELECT routine_name, routine_type, r.data_type, type_udt_name, routine_body, external_language, is_deterministic, is_null_call, security_type,
  md5(routine_definition), ordinal_position, parameter_mode, parameter_name, p.data_type, p.udt_name, p.numeric_precision, parameter_default
FROM information_schema.routines r LEFT JOIN information_schema.parameters p USING (specific_name) WHERE routine_schema = 'app' ORDER BY 1, 3, 11;
-- An inlined PL/pgSQL function evaluates an argument that it does not read.
CREATE FUNCTION ignore_argument(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN 1; END';
SELECT sum(ignore_argument(1 / n)) FROM generate_series(0, 1) AS n;
CREATE FUNCTION format_day(timestamptz) RETURNS text IMMUTABLE
  RETURN to_char($1 AT TIME ZONE 'UTC', 'YYYY-MM-DD');
CREATE TABLE visits (start_time timestamptz);
CREATE INDEX ON visits (format_day(start_time));
\df list_*
\sf list_squares
\sf join_words
\sf divide
DROP SCHEMA app CASCADE;
