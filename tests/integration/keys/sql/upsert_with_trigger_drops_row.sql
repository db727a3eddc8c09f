CREATE TABLE control_carts (buyer int, item_count int, is_open bool DEFAULT true, updated_at timestamptz);
CREATE UNIQUE INDEX ON control_carts (buyer) WHERE is_open;
CREATE TABLE carts (LIKE control_carts INCLUDING ALL);
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  NEW.updated_at := now();
  RETURN NEW;
END $$;
CREATE TRIGGER set_updated_at BEFORE UPDATE ON carts FOR EACH ROW EXECUTE FUNCTION set_updated_at();
INSERT INTO control_carts VALUES (1, 2);
INSERT INTO carts VALUES (1, 2);
INSERT INTO control_carts AS cart VALUES (1, 3), (1, 1) ON CONFLICT (buyer) WHERE is_open
DO UPDATE SET item_count = excluded.item_count, is_open = false WHERE excluded.item_count > cart.item_count;
SELECT 'control', buyer, item_count, is_open FROM control_carts ORDER BY is_open;
INSERT INTO carts AS cart VALUES (1, 3), (1, 1) ON CONFLICT (buyer) WHERE is_open
DO UPDATE SET item_count = excluded.item_count, is_open = false WHERE excluded.item_count > cart.item_count;
SELECT buyer, item_count, is_open FROM carts ORDER BY is_open;
-- The trigger changes the primary key.
CREATE TABLE documents (id int PRIMARY KEY, version int);
CREATE FUNCTION archive_document() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  NEW.id := NEW.id + 1000;
  RETURN NEW;
END $$;
CREATE TRIGGER archive_document BEFORE UPDATE ON documents FOR EACH ROW EXECUTE FUNCTION archive_document();
INSERT INTO documents VALUES (1, 1);
INSERT INTO documents VALUES (1, 2), (1, 1) ON CONFLICT (id) DO UPDATE SET version = excluded.version
WHERE excluded.version > documents.version;
SELECT * FROM documents ORDER BY id;
-- The trigger frees another unique key.
CREATE TABLE bookings (id int PRIMARY KEY, status text, seat int UNIQUE);
CREATE FUNCTION release_seat() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF NEW.status = 'canceled' THEN NEW.seat := NULL; END IF;
  RETURN NEW;
END $$;
CREATE TRIGGER release_seat BEFORE UPDATE ON bookings FOR EACH ROW EXECUTE FUNCTION release_seat();
INSERT INTO bookings VALUES (1, 'paid', 7);
INSERT INTO bookings VALUES (1, 'canceled', NULL), (2, 'paid', 7) ON CONFLICT (id) DO UPDATE SET status = excluded.status;
SELECT * FROM bookings ORDER BY id;
