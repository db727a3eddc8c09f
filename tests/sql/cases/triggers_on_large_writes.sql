-- Trigger functions and conditions in statements that need several requests or result batches.
SET client_min_messages = warning;
CREATE TABLE sources (id int PRIMARY KEY, amount int, padding text);
SELECT create_distributed_table('sources', 'id') \g /dev/null
CREATE TABLE items (id int PRIMARY KEY, amount int, padding text);
SELECT create_distributed_table('items', 'id') \g /dev/null
INSERT INTO sources SELECT n, 0, repeat('x', 4500) FROM generate_series(1, 1200) n;
CREATE FUNCTION increment_amount() RETURNS trigger LANGUAGE plpgsql AS
  'BEGIN NEW.amount := NEW.amount + 1; RETURN NEW; END';
CREATE FUNCTION is_first(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN $1 = 1; END';
CREATE FUNCTION raise_warning() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE WARNING 'fired'; RETURN NULL; END $$;
CREATE TRIGGER a BEFORE INSERT OR UPDATE ON items FOR EACH ROW EXECUTE FUNCTION increment_amount();
INSERT INTO items TABLE sources;
INSERT INTO items TABLE sources ON CONFLICT (id) DO UPDATE SET amount = items.amount + excluded.amount;
UPDATE items SET id = -id;
SELECT count(*), sum(amount) FROM items;
TRUNCATE items;
INSERT INTO items SELECT * FROM sources FOR UPDATE;
WITH d AS (DELETE FROM items RETURNING *) INSERT INTO items SELECT -id, amount, padding FROM d;
SELECT count(*), sum(amount) FROM items;
TRUNCATE items;
\copy items (id) FROM PROGRAM 'seq 35000'
TRUNCATE items;
DROP TRIGGER a ON items;
CREATE TRIGGER b AFTER INSERT OR UPDATE ON items FOR EACH ROW WHEN (is_first(new.id)) EXECUTE FUNCTION raise_warning();
CREATE TRIGGER c AFTER DELETE ON items FOR EACH ROW WHEN (is_first(old.id)) EXECUTE FUNCTION raise_warning();
INSERT INTO items SELECT -id, amount, padding FROM sources;
UPDATE items SET id = -id;
UPDATE items SET amount = 1;
INSERT INTO items TABLE sources ON CONFLICT (id) DO UPDATE SET amount = 2;
DELETE FROM items;
DROP TABLE sources, items;
DROP FUNCTION increment_amount, is_first, raise_warning;
