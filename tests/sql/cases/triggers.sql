-- The order, the arguments and the results of triggers.
CREATE TABLE items (id int PRIMARY KEY, unused int, code text UNIQUE, amount int CHECK (amount < 1000),
  doubled int GENERATED ALWAYS AS (amount * 2) STORED, revision int DEFAULT 0);
SELECT create_distributed_table('items', 'id') \g /dev/null
ALTER TABLE items DROP unused;
CREATE TABLE calls (id serial PRIMARY KEY, line text);
SELECT create_distributed_table('calls', 'id') \g /dev/null
\set take_calls 'WITH d AS (DELETE FROM calls RETURNING *) SELECT line FROM d ORDER BY id'
\set take_sorted_calls 'WITH d AS (DELETE FROM calls RETURNING *) SELECT line FROM d ORDER BY line COLLATE "C"'
CREATE FUNCTION record_call() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO calls (line) VALUES (concat_ws(' ', TG_NAME, TG_WHEN, TG_LEVEL, TG_OP, TG_TABLE_NAME,
    TG_RELID::regclass, TG_NARGS, TG_ARGV[0], pg_trigger_depth(), OLD, NEW.*::text));
  RETURN coalesce(NEW, OLD);
END $$;
CREATE FUNCTION revise_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF NEW.amount < 0 THEN RETURN NULL; END IF;
  IF NEW.amount = 77 THEN NEW.id := NEW.id + 100; END IF;
  IF NEW.amount = 78 THEN NEW.amount := 5000; END IF;
  NEW.revision := coalesce(OLD.revision, 0) + 1;
  RETURN NEW;
END $$;
CREATE TRIGGER a BEFORE INSERT OR UPDATE ON items FOR EACH ROW EXECUTE FUNCTION revise_row();
INSERT INTO items (id, code, amount) SELECT n, 'c' || n, n - 2 FROM generate_series(1, 9) n RETURNING *;
UPDATE items SET amount = 77 WHERE id > 6;
UPDATE items SET amount = amount - 2 WHERE id < 7;
UPDATE items SET amount = 78 WHERE id = 2;
UPDATE items SET amount = v.n FROM (VALUES (2, 20), (2, 20)) v (id, n) WHERE v.id = items.id RETURNING *;
INSERT INTO items (id, code, amount) VALUES (2, 'x', 5), (3, 'y', 76), (10, 'z', 1)
  ON CONFLICT (id) DO UPDATE SET amount = items.amount + excluded.amount RETURNING *, xmax = 0;
INSERT INTO items (id, code, amount) VALUES (50, 'c2', 5) ON CONFLICT (code) DO UPDATE SET amount = 9 RETURNING *;
INSERT INTO items (id, amount) VALUES (2, 5) ON CONFLICT (id) DO UPDATE SET amount = -1 RETURNING *;
INSERT INTO items (id, amount) VALUES (2, 5), (2, 6) ON CONFLICT (id) DO UPDATE SET amount = 1;
COPY items (id, amount) FROM stdin;
20	-1
21	77
22	3
\.
TABLE items ORDER BY id;
SELECT id FROM items WHERE code = 'c8';

CREATE TRIGGER b BEFORE INSERT OR UPDATE OR DELETE ON items FOR EACH ROW EXECUTE FUNCTION record_call('it''s', 2);
CREATE TRIGGER c AFTER INSERT OR UPDATE OR DELETE ON items FOR EACH ROW EXECUTE FUNCTION record_call();
CREATE TRIGGER d BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON items EXECUTE FUNCTION record_call();
CREATE TRIGGER e AFTER INSERT OR UPDATE OR DELETE OR TRUNCATE ON items EXECUTE FUNCTION record_call();
CREATE TRIGGER f AFTER UPDATE OF code, amount ON items FOR EACH ROW WHEN (old.amount < new.amount) EXECUTE FUNCTION record_call();
CREATE TRIGGER g AFTER UPDATE ON items FOR EACH ROW WHEN (old.* IS DISTINCT FROM new.*) EXECUTE FUNCTION record_call();
INSERT INTO items (id, amount) VALUES (30, 1);
UPDATE items SET amount = 2 WHERE id = 30;
UPDATE items SET id = 31 WHERE id = 30;
UPDATE items SET amount = 2 WHERE id = -1;
INSERT INTO items (id, amount) VALUES (31, 4), (32, 4) ON CONFLICT (id) DO UPDATE SET amount = 8;
INSERT INTO items (id, amount) VALUES (31, 4) ON CONFLICT DO NOTHING;
DELETE FROM items USING (VALUES (31, 'a')) v (id, note) WHERE items.id = v.id RETURNING *;
:take_calls;
WITH moved AS (DELETE FROM items WHERE id IN (2, 4, 5) RETURNING *) INSERT INTO items (id, amount) SELECT id + 200, 1 FROM moved;
:take_sorted_calls;
\d items
SELECT tgname, tgtype, tgenabled, tgnargs, tgattr, tgargs, pg_get_triggerdef(oid) FROM pg_trigger WHERE tgrelid = 'items'::regclass ORDER BY 1;
SELECT trigger_name, event_manipulation, action_order, action_condition, action_statement, action_orientation, action_timing
  FROM information_schema.triggers ORDER BY 1, 2;
ALTER TABLE items DISABLE TRIGGER USER;
ALTER TABLE items ENABLE TRIGGER g, ENABLE REPLICA TRIGGER d, ENABLE ALWAYS TRIGGER e;
UPDATE items SET amount = amount WHERE id = 32;
UPDATE items SET amount = 3 WHERE id = 32;
SET session_replication_role = replica;
UPDATE items SET amount = 5 WHERE id = 32;
TRUNCATE items;
RESET session_replication_role;
:take_calls;

-- DDL.
ALTER TABLE items ENABLE TRIGGER ALL;
INSERT INTO items (id) VALUES (1);
ALTER TABLE items ALTER revision TYPE numeric;
ALTER TABLE items ALTER code TYPE varchar;
ALTER TABLE items RENAME amount TO total;
ALTER TRIGGER f ON items RENAME TO h;
COMMENT ON TRIGGER h ON items IS 'growth';
SELECT pg_get_triggerdef(oid, true), obj_description(oid, 'pg_trigger') FROM pg_trigger WHERE tgname = 'h';
ALTER TABLE items DROP code;
ALTER TABLE items DROP code CASCADE;
DROP FUNCTION revise_row;
DROP FUNCTION revise_row CASCADE;
DROP TRIGGER a ON items;
DROP TRIGGER IF EXISTS a ON items;
DROP TRIGGER g ON items;
CREATE TRIGGER b AFTER INSERT ON items EXECUTE FUNCTION record_call();
CREATE OR REPLACE TRIGGER b AFTER INSERT ON items EXECUTE FUNCTION record_call();
CREATE TRIGGER x INSTEAD OF INSERT ON items FOR EACH ROW EXECUTE FUNCTION record_call();
CREATE TRIGGER x AFTER INSERT ON items FOR EACH ROW WHEN (old.id = 1) EXECUTE FUNCTION record_call();
CREATE TRIGGER x BEFORE INSERT ON items REFERENCING NEW TABLE n EXECUTE FUNCTION record_call();
CREATE TRIGGER x AFTER INSERT ON items EXECUTE FUNCTION missing();
SELECT tgname, tgtype FROM pg_trigger WHERE tgrelid = 'items'::regclass ORDER BY 1;
:take_calls;

-- A BEFORE trigger sees the statement's earlier rows, and must not change its later ones.
CREATE TABLE counts (id int PRIMARY KEY, seen bigint);
SELECT create_distributed_table('counts', 'id') \g /dev/null
CREATE FUNCTION count_rows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  SELECT count(*) INTO NEW.seen FROM counts WHERE id / 100 = NEW.id / 100; RETURN NEW; END $$;
CREATE TRIGGER a BEFORE INSERT OR UPDATE ON counts FOR EACH ROW WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION count_rows();
INSERT INTO counts SELECT generate_series(1, 5) RETURNING *;
UPDATE counts SET id = id + 100;
SELECT array_agg(seen ORDER BY seen) FROM counts;
ALTER FUNCTION count_rows STABLE;
INSERT INTO counts SELECT generate_series(1, 3) RETURNING *;
CREATE OR REPLACE FUNCTION count_rows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  UPDATE counts SET seen = 0; RETURN NEW; END $$;
UPDATE counts SET seen = 1;

-- A volatile function in the condition of an AFTER trigger sees no later row.
DROP TRIGGER a ON counts;
TRUNCATE counts;
CREATE FUNCTION record_sum() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO calls (line) SELECT sum(seen) FROM counts; RETURN false; END $$;
CREATE TRIGGER a AFTER INSERT OR UPDATE OR DELETE ON counts FOR EACH ROW WHEN (record_sum()) EXECUTE FUNCTION count_rows();
INSERT INTO counts SELECT generate_series(1, 3), 1;
UPDATE counts SET seen = 2;
UPDATE counts SET seen = 3, id = id + 10;
INSERT INTO counts SELECT generate_series(12, 15), 1 ON CONFLICT (id) DO UPDATE SET seen = 1;
DELETE FROM counts WHERE seen = 1;
:take_calls;
DROP TRIGGER a ON counts;
DROP FUNCTION record_sum;

-- Cascades and transition tables.
CREATE TABLE parents (id int PRIMARY KEY);
SELECT create_distributed_table('parents', 'id') \g /dev/null
CREATE TABLE children (id int PRIMARY KEY, parent_id int);
SELECT create_distributed_table('children', 'id') \g /dev/null
ALTER TABLE children ADD FOREIGN KEY (parent_id) REFERENCES parents ON DELETE CASCADE ON UPDATE CASCADE;
CREATE FUNCTION record_rows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO calls (line) SELECT concat_ws(' ', TG_OP, count(*), sum(parent_id)) FROM changed; RETURN NULL; END $$;
CREATE TRIGGER a AFTER INSERT ON children REFERENCING NEW TABLE changed EXECUTE FUNCTION record_rows();
CREATE TRIGGER b AFTER UPDATE ON children REFERENCING NEW TABLE changed EXECUTE FUNCTION record_rows();
CREATE TRIGGER c AFTER DELETE ON children REFERENCING OLD TABLE changed EXECUTE FUNCTION record_rows();
CREATE TRIGGER d BEFORE DELETE ON children EXECUTE FUNCTION record_call();
CREATE TRIGGER e BEFORE DELETE ON children FOR EACH ROW WHEN (old.id = 7) EXECUTE FUNCTION record_call();
INSERT INTO parents SELECT generate_series(1, 3000);
INSERT INTO children SELECT n, n FROM generate_series(1, 3000) n;
UPDATE parents SET id = -id WHERE id < 5;
INSERT INTO children VALUES (1, 9), (5000, 10) ON CONFLICT (id) DO UPDATE SET parent_id = 11;
DELETE FROM parents;
:take_calls;
ALTER TABLE children DISABLE TRIGGER ALL;
INSERT INTO children VALUES (1, 1);
ALTER TABLE children ENABLE TRIGGER ALL;
INSERT INTO children VALUES (2, 1);
SET session_replication_role = replica;
INSERT INTO children VALUES (2, 1);
RESET session_replication_role;
CREATE TABLE nodes (id int PRIMARY KEY, parent_id int REFERENCES nodes ON DELETE CASCADE);
CREATE FUNCTION count_nodes() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO calls (line) SELECT concat_ws(' ', TG_NAME, count(*)) FROM nodes; RETURN NULL; END $$;
CREATE TRIGGER "Early" AFTER DELETE ON nodes FOR EACH ROW EXECUTE FUNCTION count_nodes();
CREATE TRIGGER late AFTER DELETE ON nodes FOR EACH ROW EXECUTE FUNCTION count_nodes();
CREATE TRIGGER a BEFORE DELETE ON nodes EXECUTE FUNCTION count_nodes();
CREATE TRIGGER b AFTER DELETE ON nodes REFERENCING OLD TABLE changed EXECUTE FUNCTION record_rows();
INSERT INTO nodes SELECT n, nullif(n - 1, 0) FROM generate_series(1, 8) n;
DELETE FROM nodes WHERE id = 5;
CREATE TRIGGER c AFTER DELETE ON nodes REFERENCING OLD TABLE changed FOR EACH ROW EXECUTE FUNCTION record_rows();
DELETE FROM nodes WHERE id = 1;
:take_calls;
DROP TABLE nodes;
DROP FUNCTION count_nodes;

-- Constraint triggers.
CREATE FUNCTION check_sum() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF (SELECT sum(id) FROM parents) <> 0 THEN RAISE check_violation; END IF; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON parents INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_sum();
CREATE CONSTRAINT TRIGGER recorded AFTER INSERT ON parents INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION record_call();
INSERT INTO parents VALUES (1);
BEGIN;
INSERT INTO parents VALUES (1);
SAVEPOINT s;
INSERT INTO parents VALUES (2);
SET CONSTRAINTS recorded IMMEDIATE;
SELECT count(*) FROM calls;
SET CONSTRAINTS balanced IMMEDIATE;
ROLLBACK TO s;
ALTER TABLE parents ADD note text;
ROLLBACK TO s;
INSERT INTO parents VALUES (-1);
SELECT count(*) FROM calls;
COMMIT;
:take_calls;
SELECT conname, contype, condeferred FROM pg_constraint WHERE conrelid = 'parents'::regclass ORDER BY 1;

-- Views.
CREATE VIEW totals AS SELECT parent_id, count(*) FROM children GROUP BY 1;
CREATE TRIGGER a INSTEAD OF INSERT OR UPDATE OR DELETE ON totals FOR EACH ROW EXECUTE FUNCTION record_call();
CREATE TRIGGER b AFTER UPDATE ON totals EXECUTE FUNCTION record_call();
SELECT is_trigger_updatable, is_trigger_deletable, is_trigger_insertable_into, is_updatable FROM information_schema.views WHERE table_name = 'totals';
INSERT INTO totals VALUES (5, 6), (7, 8) RETURNING count;
INSERT INTO totals VALUES (9);
UPDATE totals SET count = count + n FROM (VALUES (10)) v (n) WHERE parent_id = 1 RETURNING *;
DELETE FROM totals RETURNING *;
DELETE FROM totals WHERE count = 0;
:take_calls;
SET client_min_messages = warning;
DROP FUNCTION record_call CASCADE;
TABLE totals;
DELETE FROM totals;
DROP TABLE items, calls, counts, parents, children CASCADE;
DROP FUNCTION count_rows, record_rows, check_sum;
