CREATE TABLE orders (id int PRIMARY KEY);
CREATE TABLE tickets (
  order_id int REFERENCES orders ON DELETE CASCADE, seat int, PRIMARY KEY (order_id, seat));
CREATE TABLE scans (
  id int PRIMARY KEY, order_id int REFERENCES orders ON DELETE CASCADE, seat int,
  FOREIGN KEY (order_id, seat) REFERENCES tickets ON UPDATE CASCADE);
INSERT INTO orders VALUES (1), (2), (3);
INSERT INTO tickets VALUES (1, 7);
INSERT INTO scans VALUES (1, 1, 7);
UPDATE tickets SET order_id = 2 WHERE order_id = 1;
DELETE FROM orders WHERE id = 1;
SELECT 'control', * FROM scans;
WITH moved AS (UPDATE tickets SET order_id = 3 WHERE order_id = 2 RETURNING 2 AS old_id)
DELETE FROM orders WHERE id IN (SELECT old_id FROM moved);
SELECT count(*), min(order_id) FROM scans;

CREATE TABLE buyers (id int PRIMARY KEY);
CREATE TABLE carts (id int PRIMARY KEY, buyer_id int REFERENCES buyers);
CREATE TABLE cart_items (
  id int PRIMARY KEY, buyer_id int REFERENCES buyers, cart_id int REFERENCES carts ON DELETE CASCADE);
INSERT INTO buyers VALUES (1);
INSERT INTO carts VALUES (1, 1);
INSERT INTO cart_items VALUES (1, 1, 1);
WITH deleted AS (DELETE FROM carts RETURNING buyer_id)
DELETE FROM buyers WHERE id IN (SELECT buyer_id FROM deleted) RETURNING id;
