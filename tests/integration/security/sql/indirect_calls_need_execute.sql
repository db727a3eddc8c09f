SET client_min_messages = error;
CREATE ROLE indirect_caller;
CREATE FUNCTION get_secret(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 + 42; END';
CREATE DOMAIN checked AS int CHECK (get_secret(VALUE) > 0);
CREATE FUNCTION take_checked(checked) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 1';
CREATE FUNCTION get_checked(int) RETURNS checked IMMUTABLE LANGUAGE sql AS 'SELECT $1';
CREATE FUNCTION take_default(number int, addend int DEFAULT get_secret(0)) RETURNS int IMMUTABLE
  LANGUAGE sql AS 'SELECT $1 + $2';
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TABLE with_check (id int PRIMARY KEY CHECK (take_checked(id) > 0));
CREATE TABLE with_result (id int PRIMARY KEY CHECK (get_checked(id) > 0));
CREATE TABLE with_default (id int PRIMARY KEY, number int DEFAULT take_checked(1));
CREATE TABLE with_generation (id int PRIMARY KEY, number int GENERATED ALWAYS AS (take_default(id)) STORED);
CREATE TABLE with_index (id int PRIMARY KEY);
CREATE INDEX ON with_index (take_checked(id));
CREATE TABLE with_condition (id int PRIMARY KEY);
CREATE TRIGGER keep_row BEFORE INSERT ON with_condition FOR EACH ROW WHEN (take_checked(NEW.id) > 0)
  EXECUTE FUNCTION keep_row();
CREATE TABLE before_truncate (id int PRIMARY KEY);
CREATE TRIGGER keep_row BEFORE TRUNCATE ON before_truncate WHEN (get_secret(1) > 0) EXECUTE FUNCTION keep_row();
CREATE TABLE after_truncate (id int PRIMARY KEY);
CREATE TRIGGER keep_row AFTER TRUNCATE ON after_truncate WHEN (take_checked(1) > 0) EXECUTE FUNCTION keep_row();
CREATE TABLE with_arguments (
  id int PRIMARY KEY CHECK (take_default(id, 1) > 0), amount checked CHECK (take_checked(amount) > 0));
INSERT INTO with_arguments VALUES (1, 1);
GRANT ALL ON ALL TABLES IN SCHEMA public TO indirect_caller;
REVOKE EXECUTE ON FUNCTION get_secret FROM PUBLIC;
SET ROLE indirect_caller;
\echo Refused
INSERT INTO with_check VALUES (1);
INSERT INTO with_result VALUES (1);
INSERT INTO with_default VALUES (1);
INSERT INTO with_generation VALUES (1) RETURNING number;
INSERT INTO with_index VALUES (1);
INSERT INTO with_condition VALUES (1);
TRUNCATE before_truncate;
TRUNCATE after_truncate;
\echo Permitted
INSERT INTO with_default VALUES (1, 1) RETURNING *;
UPDATE with_arguments SET id = 2 RETURNING *;
TRUNCATE with_check, with_condition;
RESET ROLE;
GRANT EXECUTE ON FUNCTION get_secret TO indirect_caller;
SET ROLE indirect_caller;
INSERT INTO with_generation VALUES (1) RETURNING number;
INSERT INTO with_check VALUES (1) RETURNING id;
TRUNCATE before_truncate, after_truncate;
RESET ROLE;
DROP OWNED BY indirect_caller;
DROP ROLE indirect_caller;
