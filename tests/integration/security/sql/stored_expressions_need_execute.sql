SET client_min_messages = error;
CREATE ROLE expression_user;
CREATE SCHEMA owned AUTHORIZATION expression_user;
CREATE SCHEMA hidden;
CREATE TYPE hidden.level AS ENUM ('low', 'high');
CREATE FUNCTION get_secret(int) RETURNS int IMMUTABLE RETURN $1 + 42;
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE DOMAIN checked AS int CHECK (get_secret(VALUE) > 0);
CREATE DOMAIN derived AS checked;
CREATE DOMAIN nested AS int CHECK (VALUE::checked IS NOT NULL);
CREATE DOMAIN defaulted AS int DEFAULT get_secret(0);
CREATE TYPE pair AS (first_value int, second_value checked);
CREATE FUNCTION get_checked(int) RETURNS checked LANGUAGE sql IMMUTABLE AS 'SELECT $1';
CREATE FUNCTION convert_checked(number int) RETURNS int LANGUAGE plpgsql
  AS 'DECLARE result checked := number; BEGIN RETURN result; END';
CREATE FUNCTION convert_as_definer(number int) RETURNS int LANGUAGE plpgsql SECURITY DEFINER
  AS 'BEGIN RETURN number::checked; END';
CREATE PROCEDURE take_checked(checked) LANGUAGE sql AS 'SELECT 1';
CREATE PROCEDURE take_default(number int DEFAULT get_secret(0)) LANGUAGE sql AS 'SELECT 1';
CREATE TABLE owned.plain (id int PRIMARY KEY, number int);
CREATE TABLE owned.typed (id int PRIMARY KEY, first_value checked, second_value defaulted, note text);
CREATE TABLE owned.with_default (id int PRIMARY KEY, number defaulted);
CREATE TABLE owned.with_cast (id int PRIMARY KEY CHECK (id::checked IS NOT NULL));
CREATE TABLE owned.with_index (id int PRIMARY KEY);
CREATE INDEX secret_index ON owned.with_index (get_secret(id));
CREATE TABLE owned.with_trigger (id int PRIMARY KEY);
CREATE TRIGGER keep_row BEFORE INSERT ON owned.with_trigger FOR EACH ROW WHEN (get_secret(NEW.id) > 0)
  EXECUTE FUNCTION keep_row();
INSERT INTO owned.plain VALUES (1, 1);
INSERT INTO owned.typed VALUES (1, 1, 1, '');
INSERT INTO owned.with_index VALUES (1);
ALTER TABLE owned.plain OWNER TO expression_user;
ALTER TABLE owned.with_index OWNER TO expression_user;
GRANT ALL ON ALL TABLES IN SCHEMA owned TO expression_user;
REVOKE EXECUTE ON FUNCTION get_secret FROM PUBLIC;
SET ROLE expression_user;
\echo DDL
ALTER TABLE owned.plain ADD COLUMN secret int GENERATED ALWAYS AS (get_secret(id)) STORED;
ALTER TABLE owned.plain ADD COLUMN secret int DEFAULT get_secret(1);
ALTER TABLE owned.plain ADD COLUMN secret defaulted;
ALTER TABLE owned.plain ADD CHECK (get_secret(id) > 0);
ALTER TABLE owned.plain ALTER COLUMN number TYPE bigint USING get_secret(number);
ALTER TABLE owned.plain ALTER COLUMN number TYPE checked;
CREATE INDEX ON owned.plain (get_secret(id));
CREATE INDEX ON owned.plain (id) WHERE get_secret(id) > 0;
CREATE INDEX CONCURRENTLY concurrent_index ON owned.with_index (get_secret(id + 1));
REINDEX INDEX owned.secret_index;
CREATE TABLE owned.copied AS SELECT 1::checked;
\echo Domains
SELECT 1::checked;
SELECT 1::derived;
SELECT 1::nested;
SELECT ARRAY[1]::checked[];
SELECT ROW(1, 1)::pair;
WITH unread AS (SELECT 1::checked) SELECT 2::checked;
SELECT get_checked(1);
SELECT convert_as_definer(1);
SELECT convert_checked(1);
DO 'BEGIN IF 1::checked > 0 THEN NULL; END IF; END';
CALL take_checked(1);
CALL take_default();
PREPARE select_number(int) AS SELECT $1;
EXECUTE select_number(1::checked);
\echo Writes
INSERT INTO owned.typed VALUES (2, 1, 1);
INSERT INTO owned.typed (id, second_value) VALUES (2, 1);
UPDATE owned.typed SET first_value = 2;
INSERT INTO owned.with_default (id) VALUES (1);
INSERT INTO owned.with_cast VALUES (1);
INSERT INTO owned.with_trigger VALUES (1);
\echo Schemas
DO 'DECLARE level hidden.level; BEGIN END';
\echo Permitted
UPDATE owned.typed SET note = 'changed' RETURNING *;
INSERT INTO owned.with_default VALUES (1, 1) RETURNING *;
DELETE FROM owned.with_index RETURNING *;
CREATE TABLE owned.defined (id int CHECK (get_secret(id) > 0), number checked DEFAULT get_secret(1));
CREATE VIEW owned.secrets AS SELECT get_secret(1), 1::checked;
ALTER TABLE owned.plain ADD COLUMN note text DEFAULT 'none';
RESET ROLE;
GRANT EXECUTE ON FUNCTION get_secret TO expression_user;
SET ROLE expression_user;
ALTER TABLE owned.plain ADD COLUMN secret int GENERATED ALWAYS AS (get_secret(id)) STORED;
SELECT secret, 1::nested, convert_checked(2) FROM owned.plain;
RESET ROLE;
DROP OWNED BY expression_user CASCADE;
DROP ROLE expression_user;
