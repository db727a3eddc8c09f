CREATE TABLE accounts (id int PRIMARY KEY, owner varchar(5), balance numeric(8, 2) CHECK (balance >= 0));
SELECT create_distributed_table('accounts', 'id') \g /dev/null
CREATE TABLE entries (id int PRIMARY KEY, account_id int REFERENCES accounts ON DELETE CASCADE DEFERRABLE);
SELECT create_distributed_table('entries', 'id') \g /dev/null
-- Variables, conversions and scopes.
DO $$ <<outer_block>> DECLARE n int := '7'; t text; c CONSTANT numeric(4, 1) := 1.25; b bool := 'yes'; d date; BEGIN
  t := n * c; n := t::numeric; d := '2024-02-' || 29;
  DECLARE n text := outer_block.n + 1; BEGIN RAISE NOTICE '% % % % % %%', n, outer_block.n, t, b, d; END;
  RAISE NOTICE '% %', NULL, FOUND;
END $$;
DO $$ DECLARE v varchar(2); BEGIN v := 'abc'; END $$;
DO $$ DECLARE n int NOT NULL := 1; BEGIN n := NULL; END $$;
DO $$ DECLARE n int := 1 / 0; BEGIN END $$;
DO $$ DECLARE n no_such_type; BEGIN END $$;
DO $$ BEGIN PERFORM $1; END $$;
DO $$ BEGIN IF THEN END $$;
DO LANGUAGE sql 'SELECT 1';
DO LANGUAGE no_such_language '';
CREATE DOMAIN quantity AS int NOT NULL CHECK (VALUE > 0);
CREATE TYPE item AS (name text, amount quantity);
DO $$ DECLARE q quantity := 1; i item := ('pen', 2); BEGIN q := q + i.amount; RAISE NOTICE '% %', q, i; q := q - 3; END $$;
DO $$ DECLARE i item := '(pen,2)'::item; BEGIN RAISE NOTICE '%', i.name; i.amount := 0; END $$;
DO $$ DECLARE amounts quantity[] := '{1}'; BEGIN amounts[2] := 0; END $$;
DO $$ DECLARE q quantity; BEGIN END $$;
DO $$ DECLARE r record; BEGIN RAISE NOTICE '% %', r, r IS NULL; END $$;
-- Control flow.
DO $$ DECLARE total int := 0; row_values int[]; word text; BEGIN
  <<rows>> FOR i IN REVERSE 9..1 BY 2 LOOP
    FOR j IN 1..9 LOOP CONTINUE rows WHEN j > i; EXIT rows WHEN i = 3; total := total + j; END LOOP;
  END LOOP;
  WHILE total > 50 LOOP total := total - 7; END LOOP;
  LOOP total := total + 1; EXIT WHEN total % 5 = 0; END LOOP;
  FOR i IN 2147483646..2147483647 LOOP total := total + 1; END LOOP;
  FOR i IN 1..0 LOOP END LOOP;
  IF total < 0 THEN RAISE 'negative'; ELSIF NULL THEN RAISE 'null'; ELSE RAISE NOTICE '% %', total, FOUND; END IF;
  CASE total % 3 WHEN 0, 2 THEN RAISE NOTICE 'even'; WHEN 1 THEN RAISE NOTICE 'one'; END CASE;
  FOREACH word IN ARRAY '{a,NULL}'::text[] LOOP RAISE NOTICE '%', word; END LOOP;
  FOREACH row_values SLICE 1 IN ARRAY ARRAY[[1, 2], [3, 4]] LOOP RAISE NOTICE '%', row_values; END LOOP;
  row_values[4] := '9'; row_values[1:2] := ARRAY[5, 6];
  RAISE NOTICE '% %', row_values, 9 = ANY (row_values);
  RETURN;
  RAISE 'unreachable';
END $$;
DO $$ BEGIN CASE WHEN false THEN NULL; END CASE; END $$;
DO $$ BEGIN FOR i IN 1..NULL LOOP END LOOP; END $$;
DO $$ BEGIN FOR i IN 1..2 BY 0 LOOP END LOOP; END $$;
-- Each statement sees the earlier ones.
DO $$ DECLARE row_count bigint; account accounts%ROWTYPE; r record; amount accounts.balance%TYPE := 1.005; BEGIN
  FOR i IN 1..70 LOOP INSERT INTO accounts VALUES (i, 'o' || i, amount * i); END LOOP;
  UPDATE accounts SET balance = balance + amount WHERE id > 60;
  GET DIAGNOSTICS row_count = ROW_COUNT;
  SELECT * INTO STRICT account FROM accounts WHERE id = 61;
  account.id := 71; account.balance := account.balance / 7;
  INSERT INTO accounts VALUES (account.*) RETURNING id, owner INTO r;
  RAISE NOTICE '% % % % %', row_count, account, r.owner, (account).id, to_json(r);
  SELECT * INTO r FROM accounts WHERE id = 0;
  RAISE NOTICE '% % %', FOUND, r, r IS NULL;
  SELECT id, balance INTO row_count, amount FROM accounts ORDER BY id DESC;
  RAISE NOTICE '% % %', FOUND, row_count, (SELECT count(*) FROM accounts WHERE balance < amount);
  -- A loop does not see the writes of its body.
  FOR r IN SELECT id FROM accounts LOOP INSERT INTO accounts VALUES (r.id + 100); END LOOP;
  FOR r IN SELECT id FROM accounts ORDER BY id FOR UPDATE LOOP INSERT INTO entries VALUES (r.id, r.id); END LOOP;
  FOR row_count IN DELETE FROM accounts WHERE id > 5 RETURNING id LOOP amount := amount + row_count; END LOOP;
  RAISE NOTICE '% %', amount, (SELECT count(*) FROM entries);
END $$;
DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM accounts; END $$;
DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM accounts WHERE id = 0; END $$;
DO $$ DECLARE n int; BEGIN UPDATE accounts SET owner = '' RETURNING id INTO n; END $$;
DO $$ DECLARE n int; BEGIN n := id FROM accounts; END $$;
DO $$ BEGIN SELECT 1; END $$;
DO $$ DECLARE r record; BEGIN PERFORM r.id; END $$;
DO $$ DECLARE r accounts; BEGIN r.missing := 1; END $$;
DO $$ DECLARE r record; BEGIN
  FOR i IN 1..2 LOOP
    IF i = 1 THEN SELECT 1 AS a, 2 AS b INTO r; ELSE SELECT 3 AS b INTO r; END IF;
    RAISE NOTICE '%', r.b;
  END LOOP;
END $$;
-- A loop reads one row at a time, or ten in a transaction block.
CREATE SEQUENCE calls;
DO $$ DECLARE r record; BEGIN FOR r IN SELECT nextval('calls') FROM generate_series(1, 99) LOOP EXIT; END LOOP; END $$;
BEGIN;
DO $$ DECLARE r record; BEGIN FOR r IN SELECT nextval('calls') FROM generate_series(1, 99) LOOP EXIT; END LOOP; END $$;
COMMIT;
SELECT currval('calls');
DO $$ DECLARE r record; a varchar(2)[]; b text[]; BEGIN
  PERFORM FROM accounts WHERE r IS NULL;
  FOR i IN 1..3 LOOP a[i] := i; END LOOP;
  b := a; a[2] := NULL; a[6] := 'x'; a[7] := a[1]; a[0] := 'y'; a[1] := 'z';
  RAISE NOTICE '% % %', FOUND, a, b;
  a[1] := 'long';
END $$;
DO $$ DECLARE a int[]; b int[] := '[0:0]={7}'; c numeric(2, 1)[] := '{}'; d int[] := '{}'; BEGIN
  FOR i IN 1..3 LOOP
    a := a || i; b := array_append(b, nullif(i, 2)); c := c || i / 3.0; d := d || cardinality(d); a := a || ARRAY[0];
  END LOOP;
  d[nextval('calls') - 11] := nextval('calls');
  RAISE NOTICE '% % % %', a, b, c, d;
END $$;
-- Names of both a variable and a column.
DO $$ DECLARE id int := 1; BEGIN PERFORM FROM accounts WHERE id = 1; END $$;
DO $$ #variable_conflict use_variable
DECLARE id int := 1; BEGIN RAISE NOTICE '%', (SELECT count(*) FROM accounts WHERE id = 1); END $$;
DO $$ #variable_conflict use_column
DECLARE id int := 1; BEGIN RAISE NOTICE '%', (SELECT count(*) FROM accounts WHERE id = 1); END $$;
DO $$ DECLARE balance int := -1; BEGIN
  CREATE VIEW rich AS SELECT id FROM accounts WHERE balance > 4;
  INSERT INTO accounts (id, balance) VALUES (6, -balance);
  RAISE NOTICE '%', (SELECT count(*) FROM rich);
END $$;
-- EXECUTE and DDL.
DO $$ DECLARE r record; n int; BEGIN
  FOR i IN 1..2 LOOP
    IF NOT EXISTS (SELECT FROM pg_type WHERE typname = 'mood') THEN CREATE TYPE mood AS ENUM ('calm', 'tense'); END IF;
    EXECUTE format('CREATE TABLE %1$I (id int, m mood); INSERT INTO %1$I VALUES ($1, ''calm'')', 'part' || i) USING i;
    BEGIN ALTER TABLE accounts ADD note text; EXCEPTION WHEN duplicate_column THEN RAISE NOTICE '%', SQLERRM; END;
  END LOOP;
  FOR r IN SELECT tablename FROM pg_tables WHERE tablename LIKE 'part_' ORDER BY 1 LOOP
    EXECUTE 'SELECT id FROM ' || r.tablename INTO STRICT n;
    RAISE NOTICE '% %', r.tablename, n;
  END LOOP;
  FOR r IN EXECUTE 'SELECT id FROM accounts WHERE id < $1 ORDER BY 1' USING 3 LOOP RAISE NOTICE '%', r; END LOOP;
  CREATE TEMPORARY TABLE copied AS SELECT id FROM accounts WHERE id <= n;
  GET DIAGNOSTICS n = ROW_COUNT;
  SET LOCAL TIME ZONE 'Asia/Tokyo';
  EXECUTE 'SHOW timezone' INTO r;
  RAISE NOTICE '% % %', n, r, to_timestamp(0);
  EXECUTE '';
  DO 'BEGIN RAISE NOTICE ''nested''; END';
END $$;
DO $$ DECLARE chosen mood := 'tense'; source regclass := 'part1'; BEGIN
  UPDATE part1 SET m = chosen;
  RAISE NOTICE '% %', (SELECT m FROM part1), source;
END $$;
DO $$ BEGIN EXECUTE NULL; END $$;
DO $$ BEGIN EXECUTE 'COMMIT'; END $$;
DO $$ BEGIN CREATE INDEX CONCURRENTLY ON accounts (owner); END $$;
-- RAISE and handlers.
DO $$ BEGIN RAISE INFO 'info'; RAISE LOG 'log'; RAISE WARNING 'warning'; RAISE unique_violation; END $$;
DO $$ BEGIN RAISE 'text' USING MESSAGE = 'again'; END $$;
DO $$ BEGIN RAISE; END $$;
DO $$ BEGIN ASSERT 1 = 2, 'unequal'; EXCEPTION WHEN OTHERS THEN NULL; END $$;
DO $$ DECLARE n int := 0; name text; detail text; context text; BEGIN
  UPDATE accounts SET owner = 'kept' WHERE id = 1;
  BEGIN
    n := 1;
    UPDATE accounts SET owner = 'lost';
    CREATE TABLE lost ();
    BEGIN UPDATE accounts SET balance = balance - 3; EXCEPTION WHEN division_by_zero THEN n := 2; END;
  EXCEPTION WHEN integrity_constraint_violation THEN
    GET STACKED DIAGNOSTICS name = CONSTRAINT_NAME;
    RAISE NOTICE '% % % %', n, SQLSTATE, name, to_regclass('lost');
  END;
  BEGIN INSERT INTO entries VALUES (9, 9); EXCEPTION WHEN foreign_key_violation THEN RAISE NOTICE 'no account'; END;
  BEGIN
    BEGIN RAISE 'first' USING ERRCODE = 'AB123', DETAIL = 'why'; EXCEPTION WHEN OTHERS THEN RAISE; END;
  EXCEPTION WHEN SQLSTATE 'AB123' THEN
    GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL, context = PG_EXCEPTION_CONTEXT;
    RAISE NOTICE '% % %', SQLERRM, detail, context;
  END;
END $$;
TABLE accounts ORDER BY id;
-- An error that no handler matches undoes everything up to the client's savepoint.
BEGIN;
SAVEPOINT s;
DO $$ BEGIN DELETE FROM accounts; BEGIN PERFORM 1 / 0; EXCEPTION WHEN no_data_found THEN NULL; END; END $$;
ROLLBACK TO s;
SELECT count(*) FROM entries;
DO $$ BEGIN COMMIT; END $$;
ROLLBACK;
DO $$ BEGIN DELETE FROM accounts; PERFORM 1 / 0; EXCEPTION WHEN no_data_found THEN NULL; END $$;
-- COMMIT and ROLLBACK.
DO $$ DECLARE r record; BEGIN
  FOR r IN SELECT id FROM accounts ORDER BY id LOOP
    UPDATE accounts SET note = 'batch ' || 10 / (5 - r.id) WHERE id = r.id;
    IF r.id % 2 = 1 THEN COMMIT; ELSE ROLLBACK; END IF;
  END LOOP;
END $$;
DO $$ BEGIN COMMIT; EXCEPTION WHEN no_data_found THEN NULL; END $$;
DO $$ BEGIN SET CONSTRAINTS ALL DEFERRED; INSERT INTO entries VALUES (9, 9); RAISE NOTICE 'deferred'; COMMIT; END $$;
SELECT id, note FROM accounts ORDER BY id;
-- COMMIT does not start a client statement.
DO $$ BEGIN
  PERFORM pg_sleep(0.01);
  COMMIT;
  ASSERT (SELECT bool_and(statement_timestamp() < now()) FROM accounts);
END $$;
-- A loop over no rows sets its targets to NULL.
DO $$
DECLARE
  last_id int := 4;
  account record;
BEGIN
  FOR last_id IN SELECT id FROM accounts WHERE id < 0 LOOP END LOOP;
  FOR account IN EXECUTE 'SELECT id, note FROM accounts WHERE false' LOOP END LOOP;
  ASSERT last_id IS NULL AND account::text = '(,)';
END $$;
-- An assignment without a cast uses the output function of the value's type.
DO $$
DECLARE
  flag bytea := true;
  padded bytea := 'a'::char(2);
  missing bytea := NULL::bool;
BEGIN
  ASSERT flag = 't' AND padded = 'a ' AND missing IS NULL;
END $$;
-- Variables follow the changes of their types.
CREATE TYPE size AS ENUM ('small');
CREATE TYPE parcel AS (weight int, label text);
CREATE TABLE shipments (id int PRIMARY KEY, obsolete int, content parcel);
DO $$
DECLARE
  chosen size := 'small';
  single parcel := (1, 'z');
  several parcel[] := ARRAY[single];
  wrapper record;
  shipment shipments%ROWTYPE;
BEGIN
  SELECT single AS field INTO wrapper;
  ALTER TYPE size ADD VALUE 'large';
  COMMIT;
  chosen := 'large';
  ALTER TYPE parcel ADD ATTRIBUTE price int;
  ALTER TYPE parcel DROP ATTRIBUTE weight;
  INSERT INTO shipments VALUES (1, 0, single), (2, 0, several[1]), (3, 0, wrapper.field);
  ALTER TABLE shipments DROP obsolete, ADD carrier text DEFAULT 'post';
  SELECT * INTO shipment FROM shipments WHERE id = 1;
  ASSERT (shipment.content).label = 'z' AND shipment.carrier = 'post';
END $$;
SELECT * FROM shipments ORDER BY id;
-- A record has the current labels of its enums.
CREATE TYPE box_size AS (outer_size size);
DO $$
DECLARE
  flat record;
  nested record;
  named record;
  unassigned record;
  label text;
BEGIN
  SELECT 1 AS id, 'small'::size AS chosen INTO flat;
  SELECT ARRAY[flat.chosen] AS sizes, flat AS single, ARRAY[flat] AS several INTO nested;
  named := ROW('small')::box_size;
  FOREACH label IN ARRAY ARRAY['small', 'tiny'] LOOP
    ASSERT flat.chosen::text = label AND to_json(flat) ->> 'chosen' = label;
    ASSERT named::text = format('(%s)', label);
    ASSERT nested::text = replace('({?},"(1,?)","{""(1,?)""}")', '?', label);
    IF label = 'small' THEN ALTER TYPE size RENAME VALUE 'small' TO 'tiny'; END IF;
  END LOOP;
  ASSERT flat::text = '(1,tiny)';
  ROLLBACK;
  ASSERT flat::text = '(1,small)';
END $$;
DROP TYPE box_size;
-- A nested routine does not change ROW_COUNT.
DO $$
DECLARE
  deleted_count int;
BEGIN
  DELETE FROM shipments;
  DO 'BEGIN END';
  GET DIAGNOSTICS deleted_count = ROW_COUNT;
  ASSERT deleted_count = 3;
END $$;
DROP TABLE shipments;
DROP TYPE size, parcel;
DROP VIEW rich;
DROP TABLE entries, accounts, part1, part2;
DROP TYPE item, mood;
DROP DOMAIN quantity;
DROP SEQUENCE calls;
