-- Stored functions in views, defaults, checks, generated columns and indexes.
SET client_min_messages = warning;
CREATE SCHEMA app;
SET search_path = app, public;
CREATE SCHEMA util;
CREATE SEQUENCE codes;
CREATE FUNCTION util.normalize_name(name text) RETURNS text IMMUTABLE STRICT LANGUAGE sql RETURN lower(btrim(name));
CREATE FUNCTION is_valid_age(age int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$
DECLARE max_age int := 100;
BEGIN
  IF age < 0 THEN RETURN false; ELSIF age % 2 = 0 THEN max_age := max_age + 20; END IF;
  RETURN age <= max_age;
END $$;
CREATE FUNCTION make_code(prefix text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN prefix || nextval('app.codes'); END $$;
CREATE FUNCTION format_day(day date) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT to_char(day, 'YYYYMMDD') $$;
CREATE TABLE people (id int PRIMARY KEY, name text, age int CHECK (is_valid_age(age)), code text DEFAULT make_code('p'),
  birthday date, search_name text GENERATED ALWAYS AS (util.normalize_name(name)) STORED);
SELECT create_distributed_table('people', 'id') \g /dev/null
INSERT INTO people (id, name, age, birthday) VALUES (1, ' Ann', 110, '2001-02-03'), (2, 'BOB ', NULL, NULL);
CREATE UNIQUE INDEX ON people (util.normalize_name(name));
CREATE INDEX ON people (format_day(birthday)) WHERE is_valid_age(age);
INSERT INTO people (id, name, age) VALUES (3, 'ann', 1);
INSERT INTO people (id, name, age) VALUES (3, 'Cy', 111);
COPY people (id, name) FROM STDIN;
4	Di
5	Ed
\.
SELECT * FROM people WHERE util.normalize_name(name) = 'bob' OR format_day(birthday) = '20010203' OR id > 3 ORDER BY id;
\d people
CREATE TABLE copies (LIKE people INCLUDING ALL);
INSERT INTO copies (id, name, age) VALUES (1, 'X', 5) RETURNING *;
ALTER TABLE copies ADD COLUMN other_code text DEFAULT make_code('o'), ALTER age TYPE smallint;
ALTER TABLE copies ADD CHECK (is_valid_age(-age));
SELECT * FROM copies;
DROP TABLE copies;
CREATE FUNCTION list_people() RETURNS SETOF people STABLE LANGUAGE sql AS 'SELECT * FROM app.people';
CREATE VIEW names AS SELECT id, util.normalize_name(name) FROM list_people() WHERE is_valid_age(id);
SELECT * FROM names ORDER BY id;
ALTER FUNCTION is_valid_age RENAME TO is_age;
ALTER FUNCTION make_code SET SCHEMA util;
ALTER SCHEMA util RENAME TO tools;
CREATE OR REPLACE FUNCTION is_age(age int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT age <> 2';
CREATE OR REPLACE FUNCTION tools.make_code(prefix text) RETURNS text LANGUAGE sql AS 'SELECT prefix || count(*) FROM app.people';
INSERT INTO people (id, name, age) VALUES (6, 'Flo', 2);
INSERT INTO people (id, name, age) VALUES (6, 'Flo', 999), (7, 'Gil', 1) RETURNING code;
SELECT * FROM names ORDER BY id;
DROP FUNCTION is_age;
DROP FUNCTION tools.make_code;
DROP FUNCTION list_people;
DROP TABLE people;
BEGIN;
DROP FUNCTION is_age CASCADE;
DROP SCHEMA tools CASCADE;
\d people
SELECT to_regclass('names');
ROLLBACK;
CREATE FUNCTION is_code(code text) RETURNS bool LANGUAGE plpgsql AS 'DECLARE size int := length(code); BEGIN RETURN size < 3 AND code > size::text; END';
CREATE DOMAIN short_code AS text DEFAULT tools.make_code('d') CHECK (is_code(VALUE));
CREATE TABLE coupons (code short_code CHECK (is_code(code)));
INSERT INTO coupons VALUES (DEFAULT), ('ab') RETURNING *;
SELECT 'abc'::short_code;
CREATE OR REPLACE FUNCTION is_code(code text) RETURNS bool RETURN code <> 'ab';
INSERT INTO coupons VALUES ('abc');
SELECT 'ab'::short_code;
DROP FUNCTION is_code;
DROP FUNCTION is_code CASCADE;
INSERT INTO coupons VALUES ('ab');
-- The backup test omits each DROP, and no restore accepts a row that fails the replaced is_code.
DELETE FROM coupons WHERE code = 'ab';
CREATE TYPE mood AS ENUM ('sad');
CREATE FUNCTION get_mood() RETURNS mood LANGUAGE plpgsql AS 'BEGIN RETURN enum_last(NULL::app.mood); END';
CREATE TABLE moods (id int, mood mood DEFAULT get_mood());
ALTER TYPE mood ADD VALUE 'glad';
INSERT INTO moods (id) VALUES (1) RETURNING *;
CREATE FUNCTION count_moods() RETURNS bigint BEGIN ATOMIC SELECT 1; SELECT count(*) FROM moods WHERE mood = get_mood(); END;
DROP TABLE moods;
SELECT count_moods();
-- An index on a call that is inlined to a column keeps the call.
CREATE FUNCTION return_argument(value int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT value';
CREATE TABLE seats (id int NOT NULL, number int);
SELECT create_distributed_table('seats', 'id') \g /dev/null
INSERT INTO seats VALUES (1, 10), (2, 20);
CREATE UNIQUE INDEX ON seats (return_argument(id));
CREATE INDEX ON seats (return_argument(number), (id), (number::int));
SELECT indexdef FROM pg_indexes WHERE tablename = 'seats' ORDER BY indexname;
INSERT INTO seats VALUES (2, 21);
INSERT INTO seats VALUES (2, 21), (3, 30) ON CONFLICT DO NOTHING;
UPDATE seats SET number = 22 WHERE id = 2;
SELECT * FROM seats WHERE return_argument(id) = 2;
SELECT * FROM seats WHERE return_argument(number) >= 22 ORDER BY number;
CREATE TABLE seat_holds (seat_id int REFERENCES seats (id));
DROP FUNCTION return_argument;
DROP FUNCTION return_argument CASCADE;
SELECT count(*) FROM pg_indexes WHERE tablename = 'seats';
DROP SCHEMA app, tools CASCADE;
