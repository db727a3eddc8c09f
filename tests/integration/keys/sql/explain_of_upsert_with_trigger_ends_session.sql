CREATE TABLE stock (item_id int PRIMARY KEY, quantity int, updated_at timestamptz);
EXPLAIN INSERT INTO stock VALUES (1, 5) ON CONFLICT (item_id) DO UPDATE SET quantity = 5 \g /dev/null
SELECT 'control';
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END';
CREATE TRIGGER set_updated_at BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION set_updated_at();
EXPLAIN INSERT INTO stock VALUES (1, 5) ON CONFLICT (item_id) DO UPDATE SET quantity = 5 \g /dev/null
SELECT 'the session is open';
