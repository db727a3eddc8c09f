-- Functions in the stored expressions of a table need EXECUTE, although they are inlined.
CREATE ROLE function_caller;
CREATE FUNCTION add_one(value int) RETURNS int LANGUAGE plpgsql IMMUTABLE
  AS 'BEGIN RETURN value + 1; END';
CREATE FUNCTION get_argument(value int DEFAULT add_one(1)) RETURNS int
  LANGUAGE sql AS 'SELECT value';
CREATE VIEW with_call AS SELECT add_one(1);
CREATE TABLE with_default (id int PRIMARY KEY, value int DEFAULT add_one(1));
CREATE TABLE with_check (id int PRIMARY KEY, value int CHECK (add_one(value) > 0), other int);
CREATE TABLE with_index (id int PRIMARY KEY, value int);
CREATE INDEX ON with_index (add_one(value));
CREATE TABLE with_predicate (id int PRIMARY KEY, value int);
CREATE INDEX ON with_predicate (value) WHERE add_one(value) > 0;
CREATE TABLE with_generated (id int PRIMARY KEY, value int, other int,
  result int GENERATED ALWAYS AS (add_one(value)) STORED);
GRANT ALL ON with_call, with_default, with_check, with_index, with_predicate, with_generated
  TO function_caller;
SET ROLE function_caller;
SELECT add_one(1);
SELECT * FROM with_call;
INSERT INTO with_default VALUES (1);
INSERT INTO with_check VALUES (1, 1);
INSERT INTO with_index VALUES (1, 1);
INSERT INTO with_generated VALUES (1, 1);
RESET ROLE;
REVOKE EXECUTE ON FUNCTION add_one FROM PUBLIC;
SET ROLE function_caller;
SELECT add_one(1);
SELECT * FROM with_call;
SELECT get_argument();
SELECT get_argument(1);
INSERT INTO with_default VALUES (2);
INSERT INTO with_default VALUES (3, 3);
UPDATE with_default SET value = DEFAULT;
INSERT INTO with_check VALUES (2, 1);
UPDATE with_check SET other = 1 WHERE id = 1;
INSERT INTO with_index VALUES (2, 1);
UPDATE with_index SET value = 2 WHERE id = 1;
INSERT INTO with_predicate VALUES (2, 1);
INSERT INTO with_generated VALUES (2, 1);
UPDATE with_generated SET other = 1 WHERE id = 1;
UPDATE with_generated SET value = 2 WHERE id = 1;
COPY with_check (id, value) FROM STDIN;
5	5
\.
COPY with_default (id) FROM STDIN;
5
\.
SELECT id FROM with_index WHERE id = 1;
DELETE FROM with_check WHERE id = 1;
DELETE FROM with_index WHERE id = 1;
RESET ROLE;
GRANT EXECUTE ON FUNCTION add_one TO function_caller;
SET ROLE function_caller;
SELECT * FROM with_call;
INSERT INTO with_default VALUES (9);
INSERT INTO with_check VALUES (9, 1);
INSERT INTO with_index VALUES (9, 1);
RESET ROLE;
DROP VIEW with_call;
DROP TABLE with_default, with_check, with_index, with_predicate, with_generated;
DROP FUNCTION get_argument;
DROP FUNCTION add_one;
DROP ROLE function_caller;
