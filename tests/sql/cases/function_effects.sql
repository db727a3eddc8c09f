-- Snapshots, writes and settings of stored functions.
SET client_min_messages = warning;
CREATE SCHEMA app;
SET search_path = app, public;
CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL CHECK (balance >= 0));
SELECT create_distributed_table('accounts', 'id') \g /dev/null
CREATE TABLE calls (id serial PRIMARY KEY, argument int);
SELECT create_distributed_table('calls', 'id') \g /dev/null
INSERT INTO accounts SELECT n, 100 FROM generate_series(1, 8) AS n;
CREATE FUNCTION record_call(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO calls (argument) VALUES (n) RETURNING argument';
CREATE FUNCTION take_calls() RETURNS int[] LANGUAGE sql AS
  'WITH d AS (DELETE FROM calls RETURNING argument) SELECT array_agg(argument ORDER BY argument) FROM d';
CREATE FUNCTION deposit(account_id int, amount int) RETURNS int LANGUAGE sql AS
  'UPDATE accounts SET balance = balance + amount WHERE id = account_id RETURNING balance';
CREATE FUNCTION get_old_balance(int) RETURNS int STABLE LANGUAGE sql AS 'SELECT balance FROM accounts WHERE id = $1';
CREATE FUNCTION get_new_balance(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN get_old_balance($1); END';
SELECT deposit(1, 1), get_old_balance(1), get_new_balance(1), deposit(1, 1), get_old_balance(1);
BEGIN;
UPDATE accounts SET balance = 50 WHERE id = 1;
SELECT deposit(1, 1), deposit(1, 1), get_old_balance(1), get_new_balance(1);
SELECT id, balance, deposit(9 - id, 1), get_old_balance(id) FROM (SELECT * FROM accounts ORDER BY id) AS a;
COMMIT;
UPDATE accounts SET balance = get_old_balance(9 - id) + record_call(id) RETURNING 1;
SELECT take_calls(), array_agg(balance ORDER BY id) FROM accounts;
UPDATE accounts SET balance = 7 WHERE id = 2 RETURNING get_old_balance(id), get_new_balance(id), record_call(id);
DELETE FROM accounts WHERE record_call(id) = 8;
SELECT take_calls();
SELECT count(*) FROM (SELECT record_call(id), get_old_balance(id) FROM accounts FOR UPDATE) AS locked;
WITH changed AS (UPDATE accounts SET balance = balance + 1 RETURNING id) SELECT sum(record_call(id)), sum(get_old_balance(id)) FROM changed;
SELECT take_calls();
INSERT INTO accounts SELECT record_call(n), coalesce(get_new_balance(n - 1), 0) + 1 FROM generate_series(10, 13) AS n RETURNING *;
WITH added AS (INSERT INTO accounts SELECT n, 0 FROM generate_series(20, 22) AS n RETURNING id) SELECT sum(record_call(id)) FROM added;
INSERT INTO accounts VALUES (1, record_call(5)) ON CONFLICT (id) DO UPDATE SET balance = excluded.balance + get_old_balance(2) RETURNING *;
INSERT INTO accounts VALUES (1, record_call(-1));
SELECT record_call(id) FROM accounts ORDER BY id LIMIT 2;
SELECT CASE WHEN id = 3 THEN record_call(id) END FROM accounts WHERE id < 4 ORDER BY id;
SELECT r, r FROM record_call(30) AS r;
SELECT take_calls();

CREATE TABLE users (id int PRIMARY KEY, code int UNIQUE, previous_id int);
SELECT create_distributed_table('users', 'id') \g /dev/null
CREATE FUNCTION find_user(int) RETURNS int LANGUAGE sql AS 'SELECT id FROM users WHERE code = $1';
CREATE FUNCTION delete_user(int) RETURNS int LANGUAGE sql AS 'DELETE FROM users WHERE id = $1 RETURNING id';
INSERT INTO users SELECT n, n, find_user(n - 1) FROM generate_series(1, 4) AS n;
UPDATE users SET code = 10 WHERE id = 1 RETURNING find_user(code), find_user(1);
UPDATE users SET id = id + 50 WHERE id > 2 RETURNING find_user(code) = id;
INSERT INTO users VALUES (20, 20) RETURNING delete_user(id);
WITH added AS (INSERT INTO users VALUES (21, 20) RETURNING code) SELECT find_user(code) FROM added;
ALTER TABLE users ALTER previous_id SET DEFAULT find_user(30);
COPY users (id, code) FROM STDIN;
30	30
31	31
\.
SELECT * FROM users ORDER BY id;

CREATE FUNCTION transfer(source_id int, target_id int, amount int, OUT is_done bool, OUT code text) LANGUAGE plpgsql AS $$
BEGIN
  PERFORM deposit(target_id, amount), deposit(source_id, -amount);
  is_done := true;
EXCEPTION WHEN check_violation THEN
  is_done := false; code := SQLSTATE;
END $$;
SELECT n, t.* FROM generate_series(1, 3) AS n, transfer(3, 4, 40 + n) AS t;
SELECT * FROM transfer(4, 5, 1);
SELECT * FROM accounts ORDER BY id;
CREATE FUNCTION read_around_deposit() RETURNS int[] STABLE RETURN ARRAY[deposit(5, 1), get_old_balance(5)];
SELECT read_around_deposit();
CREATE FUNCTION write_in_stable() RETURNS void STABLE LANGUAGE plpgsql AS 'BEGIN DELETE FROM calls; END';
SELECT write_in_stable();
BEGIN READ ONLY;
SELECT deposit(1, 1);
ROLLBACK;
CREATE FUNCTION raise_error() RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN RAISE 'failure'; END $$;
SELECT count(*) FROM accounts WHERE CASE WHEN id < 0 THEN raise_error() = 1 END;

CREATE FUNCTION get_zone(new_zone text) RETURNS text SET timezone = 'Asia/Tokyo' LANGUAGE plpgsql AS $$
BEGIN
  IF new_zone IS NOT NULL THEN PERFORM set_config('timezone', new_zone, new_zone = 'Europe/Rome'); END IF;
  RETURN to_timestamp(0)::text;
END $$;
SET timezone = 'UTC';
SELECT get_zone(NULL), to_timestamp(0)::text, get_zone('Europe/Rome'), current_setting('timezone');
SELECT get_zone('invalid');
SELECT get_zone('Asia/Dubai'), current_setting('timezone');
CREATE FUNCTION create_log() RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN CREATE TABLE log AS SELECT id FROM accounts; RETURN (SELECT count(*) FROM log); END $$;
INSERT INTO calls (argument) VALUES (create_log());
SELECT count(*), take_calls() FROM log;
CREATE FUNCTION clear_log() RETURNS int LANGUAGE sql AS 'TRUNCATE log; SELECT 1';
INSERT INTO log VALUES (clear_log());
SELECT clear_log() FROM log;
SELECT clear_log();
PREPARE add_amount(int) AS SELECT deposit(1, $1);
EXECUTE add_amount(record_call(2));
CREATE PROCEDURE commit_call(n int) LANGUAGE plpgsql AS 'BEGIN PERFORM record_call(n); COMMIT; END';
CALL commit_call(record_call(3));
CREATE FUNCTION commit_in_function() RETURNS void LANGUAGE plpgsql AS 'BEGIN CALL commit_call(4); END';
SELECT commit_in_function();
SELECT take_calls();
BEGIN;
DECLARE balances CURSOR FOR SELECT get_old_balance(id) FROM accounts ORDER BY id;
DECLARE constants CURSOR FOR SELECT get_old_balance(n) FROM generate_series(1, 3) AS n;
FETCH balances;
UPDATE accounts SET balance = 0;
FETCH 2 FROM balances;
FETCH ALL FROM constants;
ROLLBACK;
DROP SCHEMA app CASCADE;
