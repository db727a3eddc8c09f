CREATE TABLE orders (id int PRIMARY KEY, status int);
CREATE TABLE payments (id int PRIMARY KEY, order_id int);
INSERT INTO orders VALUES (1, 0), (2, 0);
INSERT INTO payments VALUES (1, 1);
CREATE VIEW order_states AS
  SELECT id, status, EXISTS (SELECT FROM payments WHERE order_id = orders.id) AS is_paid FROM orders;
UPDATE order_states SET status = 1 WHERE is_paid RETURNING 'control', id;
UPDATE order_states SET status = 1 WHERE id = 1 RETURNING 'control', *;
UPDATE order_states SET status = 2 WHERE is_paid RETURNING *;
DELETE FROM order_states WHERE NOT is_paid RETURNING *;
