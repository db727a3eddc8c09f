CREATE SEQUENCE order_ids;
CREATE TABLE orders (id bigint PRIMARY KEY, buyer text);
CREATE TABLE payments (order_id bigint, buyer text);
CREATE FUNCTION assign_id() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  NEW.id := nextval('order_ids');
  PERFORM set_config('shop.buyer', NEW.buyer, true);
  RETURN NEW;
END $$;
CREATE TRIGGER assign_id BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION assign_id();
INSERT INTO orders (buyer) VALUES ('control') RETURNING id, currval('order_ids'), lastval(), current_setting('shop.buyer');
INSERT INTO orders (buyer) VALUES ('a'), ('b'), ('c') RETURNING id, currval('order_ids'), lastval(), current_setting('shop.buyer');
WITH inserted AS (INSERT INTO orders (buyer) VALUES ('d'), ('e') RETURNING currval('order_ids'), buyer)
INSERT INTO payments SELECT * FROM inserted;
SELECT * FROM payments ORDER BY buyer;
CREATE VIEW order_entries AS SELECT buyer FROM orders;
CREATE FUNCTION insert_order() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO orders (buyer) VALUES (NEW.buyer);
  RETURN NEW;
END $$;
CREATE TRIGGER insert_order INSTEAD OF INSERT ON order_entries FOR EACH ROW EXECUTE FUNCTION insert_order();
INSERT INTO order_entries VALUES ('f'), ('g') RETURNING buyer, lastval();
