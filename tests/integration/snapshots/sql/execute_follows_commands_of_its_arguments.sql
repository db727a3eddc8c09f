CREATE TABLE counters (id int, value int);
CREATE FUNCTION add_row() RETURNS int LANGUAGE sql AS 'INSERT INTO counters VALUES (1, 1) RETURNING id';
CREATE FUNCTION add_two_rows() RETURNS int LANGUAGE sql
  AS 'INSERT INTO counters VALUES (1, 1); INSERT INTO counters VALUES (2, 2) RETURNING id';
CREATE FUNCTION add_row_and_select() RETURNS int LANGUAGE sql AS 'INSERT INTO counters VALUES (1, 1); SELECT 1';
CREATE FUNCTION perform_addition() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM add_row(); RETURN 1; END';
CREATE FUNCTION return_addition() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN add_row(); END';
CREATE FUNCTION protect_addition() RETURNS int LANGUAGE plpgsql
  AS 'BEGIN RETURN add_row(); EXCEPTION WHEN others THEN RETURN 0; END';
CREATE FUNCTION increment() RETURNS int LANGUAGE sql AS 'UPDATE counters SET value = value + 1 RETURNING 1';
PREPARE insert_count(int) AS INSERT INTO counters SELECT count(*) FROM counters RETURNING id;
PREPARE insert_in_with(int) AS
  WITH added AS (INSERT INTO counters SELECT count(*) FROM counters RETURNING id) SELECT * FROM added;
PREPARE lock_rows(int) AS SELECT 'locked' FROM counters FOR UPDATE;
PREPARE add_ten(int) AS UPDATE counters SET value = value + 10 RETURNING *;
PREPARE divide(int) AS INSERT INTO counters SELECT n, 1 / (3 - n) FROM generate_series(1, 3) n;
EXECUTE insert_count(add_row()); SELECT count(*) FROM counters; DELETE FROM counters;
EXECUTE insert_count(add_two_rows()); DELETE FROM counters;
EXECUTE insert_count(add_row_and_select()); DELETE FROM counters;
EXECUTE insert_count(perform_addition()); DELETE FROM counters;
EXECUTE insert_count(return_addition()); DELETE FROM counters;
EXECUTE insert_count(protect_addition()); DELETE FROM counters;
EXECUTE insert_in_with(add_row()); DELETE FROM counters;
EXECUTE lock_rows(perform_addition());
EXECUTE add_ten(increment());
BEGIN;
EXECUTE insert_count(add_row());
SAVEPOINT first;
EXECUTE insert_count(add_row());
EXECUTE divide(add_row());
ROLLBACK TO first;
EXECUTE add_ten(increment());
COMMIT;
SELECT * FROM counters ORDER BY id, value;
