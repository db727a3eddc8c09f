-- A body depends on its columns, keys and functions, and follows the renames of the others.
SET client_min_messages = warning;
CREATE SCHEMA lib;
CREATE TYPE lib.level AS ENUM ('low', 'high');
CREATE DOMAIN lib.positive AS int CHECK (VALUE > 0);
CREATE SEQUENCE lib.numbers;
CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE, name text, note text);
INSERT INTO items VALUES (1, 1, 'a', 'x');
CREATE FUNCTION lib.add_values(int, int) RETURNS int RETURN $1 + $2;
CREATE AGGREGATE lib.total(int) (SFUNC = lib.add_values, STYPE = int, INITCOND = 0);
CREATE FUNCTION lib.identify(anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT $1';
CREATE FUNCTION use_library(n int) RETURNS text
  RETURN lib.identify(n::lib.positive) || ' ' || '{high,low}'::lib.level[]::text || nextval('lib.numbers')
    || (SELECT lib.total(id) FROM items) || 'lib.numbers'::regclass || 'lib.level'::regtype;
ALTER SCHEMA lib RENAME TO library;
ALTER TYPE library.level RENAME VALUE 'high' TO 'top';
ALTER DOMAIN library.positive ADD CHECK (VALUE < 10);
SELECT use_library(1);
SELECT use_library(10);
DROP AGGREGATE library.total(int);
DROP DOMAIN library.positive;

CREATE FUNCTION is_even(n int) RETURNS bool RETURN NULL::bool;
CREATE FUNCTION is_odd(n int) RETURNS bool RETURN CASE WHEN n = 0 THEN false ELSE is_even(n - 1) END;
CREATE OR REPLACE FUNCTION is_even(n int) RETURNS bool
  RETURN CASE WHEN n = 0 THEN true WHEN n > 9 THEN is_even(n - 2) ELSE is_odd(n - 1) END;
SELECT is_even(14), is_odd(14);
ALTER FUNCTION is_even RENAME TO has_even_value;
ALTER FUNCTION is_odd RENAME TO is_even;
SELECT has_even_value(14), is_even(14);
DROP FUNCTION is_even;

CREATE FUNCTION list_names() RETURNS SETOF text BEGIN ATOMIC SELECT name FROM items GROUP BY id; END;
CREATE PROCEDURE add_item(int) BEGIN ATOMIC
  INSERT INTO items (id, code) VALUES ($1, 1) ON CONFLICT ON CONSTRAINT items_code_key DO UPDATE SET note = 'y';
END;
ALTER TABLE items DROP CONSTRAINT items_pkey;
ALTER TABLE items DROP CONSTRAINT items_code_key;
ALTER TABLE items DROP note;
ALTER TABLE items ALTER name TYPE varchar(5);
SELECT create_distributed_table('items', 'id') \gset
CALL add_item(2);
SELECT *, list_names() FROM items;
CREATE OR REPLACE PROCEDURE add_item(int) LANGUAGE sql AS 'SELECT 1';
ALTER TABLE items DROP note, DROP CONSTRAINT items_code_key;
ALTER TABLE items DROP CONSTRAINT items_pkey CASCADE;
DROP SCHEMA library CASCADE;
SELECT proname FROM pg_proc WHERE pronamespace = 'public'::regnamespace AND proname !~ '^create_' ORDER BY 1;

CREATE TEMPORARY TABLE drafts AS SELECT 1 AS id;
CREATE FUNCTION count_drafts() RETURNS bigint RETURN (SELECT count(*) FROM drafts);
SELECT count_drafts();
CREATE FUNCTION count_items() RETURNS bigint RETURN (SELECT count(*) FROM items, pg_namespace WHERE nspname = 'public');
CREATE TEMPORARY TABLE items (id int);
SELECT count_items();
DISCARD TEMP;
SELECT count_drafts();
