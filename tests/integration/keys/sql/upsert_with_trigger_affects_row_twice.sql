CREATE TABLE prices (item_id int PRIMARY KEY, cents int, updated_at timestamptz);
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END';
CREATE TRIGGER set_updated_at BEFORE UPDATE ON prices FOR EACH ROW EXECUTE FUNCTION set_updated_at();
INSERT INTO prices VALUES (1, 0);
INSERT INTO prices VALUES (1, 5), (1, 0)
ON CONFLICT (item_id) DO UPDATE SET cents = excluded.cents WHERE excluded.cents <> prices.cents;
SELECT cents FROM prices;
ALTER TABLE prices ADD code text UNIQUE DEFAULT 'a';
INSERT INTO prices VALUES (2, 5), (3, 0)
ON CONFLICT (code) DO UPDATE SET cents = excluded.cents WHERE excluded.cents <> prices.cents;
INSERT INTO prices VALUES (NULL, 5) ON CONFLICT (item_id) DO UPDATE SET cents = 1;
SELECT cents FROM prices;
