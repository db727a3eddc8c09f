CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint CHECK (balance >= 0));
SELECT create_distributed_table('accounts', 'id') \g /dev/null
INSERT INTO accounts SELECT id, 100 FROM generate_series(1, 6) id;
CREATE PROCEDURE transfer(source bigint, target bigint, amount bigint DEFAULT 5) LANGUAGE plpgsql AS $$
  BEGIN
  UPDATE accounts SET balance = balance + amount WHERE id = target;
  UPDATE accounts SET balance = balance - $3 WHERE id = transfer.source;
  IF NOT FOUND THEN RAISE 'no account %', source; END IF;
END $$;
CALL transfer(1, 2, 10);
CALL public.transfer(2, '3');
CALL transfer(amount => 1, target => 5, source := 4);
CALL transfer(1, 2, 1000);
CALL transfer(99, 2);
BEGIN;
CALL transfer(5, 6);
ROLLBACK;
SELECT * FROM accounts ORDER BY id;
-- Resolution.
CALL transfer(1);
CALL transfer(1.5, 2);
CALL transfer(1, source => 2);
CALL transfer(source => 1, 2);
CALL transfer(source => 1, source => 2);
CALL transfer((SELECT 1), 2);
CALL transfer(count(*), 2);
CALL missing_schema.transfer(1, 2);
CREATE PROCEDURE show_value(v int) LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'int %', v; END $$;
CREATE PROCEDURE show_value(v text) LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'text %', v; END $$;
CREATE PROCEDURE show_value(v numeric(2, 1)) LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'numeric %', v; END $$;
CALL show_value(1);
CALL show_value('1');
CALL show_value(NULL);
CALL show_value(123.456);
CALL show_value(1::int8);
CALL show_value(1::int2);
CREATE PROCEDURE show_value(v int, w text DEFAULT NULL) LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'two'; END $$;
CALL show_value(1);
DROP PROCEDURE show_value;
DROP PROCEDURE show_value(int);
CALL show_value(1);
CREATE SCHEMA other;
CREATE PROCEDURE other.show_value(v text) LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'other'; END $$;
CREATE TABLE other.accounts AS SELECT 1::int8 AS id, 0::int8 AS balance;
SET search_path = other, public;
CALL show_value('x');
CALL show_value(1.5);
CALL transfer(1, 7, 3);
RESET search_path;
SELECT * FROM other.accounts;
ALTER SCHEMA other RENAME TO renamed;
CALL renamed.show_value('x');
DROP TABLE renamed.accounts;
DROP SCHEMA renamed;
SET client_min_messages = warning;
DROP SCHEMA renamed CASCADE;
RESET client_min_messages;
-- A procedure and a table can share a name.
CREATE PROCEDURE accounts(INOUT n int, OUT total numeric, OUT text) LANGUAGE plpgsql AS $$
  BEGIN n := n + 1; SELECT sum(balance) INTO total FROM accounts; RETURN; n := 0; END $$;
CALL accounts(1, NULL, 'ignored');
CREATE VIEW totals AS SELECT sum(balance) FROM accounts;
SELECT pg_get_viewdef('totals') ~ 'balance', * FROM totals;
DO $$ DECLARE a int := 1; b text; c text; r accounts; BEGIN
  CALL accounts(a, b, c); CALL accounts(a, b::numeric, c);
END $$;
DO $$ DECLARE a int := 1; c text; r accounts; BEGIN
  CALL accounts(a, r.balance, c); RAISE NOTICE '% % %', a, r, c;
  EXECUTE 'CALL accounts($1, NULL, NULL)' INTO a USING 7; RAISE NOTICE '%', a;
  CALL accounts(1, r.balance, c);
END $$;
-- A field is writable if it needs no cast.
DO $$ DECLARE r record; BEGIN
  SELECT 1 AS n, 0.0 AS total, '' AS label INTO r;
  CALL accounts(r.n, r.total, r.label); ASSERT r.n = 2;
END $$;
-- Transaction control.
CREATE TABLE events (id int);
CREATE PROCEDURE add_event(n int) LANGUAGE plpgsql AS $$
  BEGIN INSERT INTO events VALUES (n); IF n % 2 = 0 THEN COMMIT; ELSE ROLLBACK; END IF; END $$;
CREATE PROCEDURE add_events(OUT last_id int) LANGUAGE plpgsql AS $$
  BEGIN FOR last_id IN SELECT id FROM accounts ORDER BY id LOOP CALL add_event(last_id); END LOOP; END $$;
CALL add_events(NULL);
BEGIN;
CALL add_event(10);
ROLLBACK;
DO $$ BEGIN EXECUTE 'CALL add_event(12)'; END $$;
DO $$ BEGIN CALL add_event(14); EXCEPTION WHEN division_by_zero THEN END $$;
DO $$ BEGIN CALL add_event(16); INSERT INTO events VALUES (18); RAISE 'late'; END $$;
DO $$ BEGIN DO 'BEGIN CALL add_event(20); ROLLBACK; END'; END $$;
SELECT * FROM events ORDER BY id;
-- Recursion.
CREATE PROCEDURE compute_sum(n int, INOUT total int) LANGUAGE plpgsql AS $$
  BEGIN IF n <> 0 THEN CALL compute_sum(n - 1, total); total := total + n; END IF; END $$;
CALL compute_sum(100, 0);
CALL compute_sum(-1, 0);
-- Replacement, and DDL on the tables of a cached body.
CREATE PROCEDURE add_event(n int) LANGUAGE plpgsql AS 'BEGIN END';
CREATE OR REPLACE PROCEDURE add_event(m int) LANGUAGE plpgsql AS 'BEGIN END';
CREATE OR REPLACE PROCEDURE add_event(INOUT n int) LANGUAGE plpgsql AS 'BEGIN END';
CREATE OR REPLACE PROCEDURE transfer(source int8, target int8, amount int8) LANGUAGE plpgsql AS 'BEGIN END';
BEGIN;
CREATE OR REPLACE PROCEDURE add_event(n int) LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'new'; END $$;
CALL add_event(22);
ROLLBACK;
DROP TABLE events;
CALL add_event(24);
CREATE TABLE events (id text, note text DEFAULT 'added');
CALL add_event(26);
SELECT * FROM events;
CREATE PROCEDURE invalid(a int DEFAULT 1, b int) LANGUAGE plpgsql AS 'BEGIN END';
CREATE PROCEDURE invalid(a int, a int) LANGUAGE plpgsql AS 'BEGIN END';
CREATE PROCEDURE invalid(OUT a int DEFAULT 1) LANGUAGE plpgsql AS 'BEGIN END';
CREATE PROCEDURE invalid(a int DEFAULT true) LANGUAGE plpgsql AS 'BEGIN END';
CREATE PROCEDURE invalid() LANGUAGE plpgsql STRICT AS 'BEGIN END';
CREATE PROCEDURE invalid() LANGUAGE plpgsql AS 'BEGIN IF END';
CREATE PROCEDURE invalid() LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
-- Dependencies.
CREATE TYPE status AS ENUM ('new');
CREATE DOMAIN quantity AS int CHECK (VALUE > 0);
CREATE SEQUENCE numbers;
CREATE PROCEDURE show_order(e events, q quantity, s status DEFAULT 'new', n int8 DEFAULT nextval('numbers'))
LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '% % % %', e.note, q, s, n; END $$;
CALL show_order(ROW('1', 'a'), 1);
CALL show_order(NULL, 0);
ALTER TYPE status ADD VALUE 'paid';
ALTER TYPE status RENAME VALUE 'new' TO 'open';
ALTER TYPE status RENAME TO state;
ALTER SEQUENCE numbers RENAME TO counters;
ALTER TABLE events ADD COLUMN extra int;
CALL show_order('(1,b,2)', 2, 'paid');
CALL show_order(NULL, 3);
COMMENT ON PROCEDURE show_order IS 'Prints it';
-- Catalogs.
\df
\sf show_order
\sf accounts(int)
SELECT oid::regprocedure::text, oid::regproc, prokind, pronargs, pronargdefaults, prorettype, proargmodes, proargnames,
  pg_get_function_identity_arguments(oid), obj_description(oid, 'pg_proc')
FROM pg_proc WHERE pronamespace = 'public'::regnamespace ORDER BY 1;
DROP TYPE state;
DROP SEQUENCE counters;
DROP TABLE events;
DROP DOMAIN quantity CASCADE;
ALTER PROCEDURE compute_sum RENAME TO add_numbers;
CALL compute_sum(3, 0);
CALL add_numbers(3, 0);
DROP PROCEDURE accounts(int, numeric, text), add_events(OUT int);
DROP ROUTINE add_event;
DROP PROCEDURE add_event(int);
DROP PROCEDURE IF EXISTS add_event(text);
SET client_min_messages = warning;
DROP PROCEDURE IF EXISTS add_event(missing_type);
\df
DROP PROCEDURE add_numbers, transfer, show_value(int, text), show_value(numeric), show_value(text);
DROP TABLE accounts, events CASCADE;
DROP TYPE state;
DROP SEQUENCE counters;
