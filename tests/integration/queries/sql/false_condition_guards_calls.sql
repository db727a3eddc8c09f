CREATE TABLE charges (order_id int, amount_cents int);
SELECT create_distributed_table('charges', 'order_id') \gset
CREATE FUNCTION charge_order(id int, cents int) RETURNS SETOF charges LANGUAGE sql
  AS 'INSERT INTO charges VALUES (id, cents) RETURNING *';
INSERT INTO charges VALUES (1, 100), (2, 100), (3, 100);
SELECT charge_order(1, 100) WHERE NOT EXISTS (SELECT FROM charges WHERE order_id = 1);
SELECT 'control', count(*) FROM charges WHERE order_id = 1;
SELECT * FROM charge_order(2, 100) WHERE NOT EXISTS (SELECT FROM charges WHERE order_id = 2);
SELECT 'guarded', count(*) FROM charges WHERE order_id = 2;
-- Clients use this form to get only the columns of a query.
SELECT * FROM (SELECT * FROM charge_order(3, 100)) AS source WHERE 1 = 0;
SELECT 'described', count(*) FROM charges WHERE order_id = 3;
CREATE TABLE orders (id int PRIMARY KEY, total int);
SELECT create_distributed_table('orders', 'id') \gset
INSERT INTO orders VALUES (10, 0), (11, 0);
CREATE FUNCTION charge_once(id int) RETURNS boolean LANGUAGE sql AS 'INSERT INTO charges VALUES (id, 1) RETURNING true';
CREATE FUNCTION is_open() RETURNS boolean STABLE LANGUAGE plpgsql AS 'BEGIN RETURN false; END';
SELECT * FROM charge_once(20) WHERE is_open();
SELECT * FROM orders JOIN charge_order(21, 1) ON (SELECT count(*) FROM orders) > 5;
SELECT * FROM orders, LATERAL charge_order(id, 1) WHERE total = 0 AND EXISTS (SELECT FROM orders WHERE id = 0);
SELECT id FROM orders WHERE charge_once(id) AND NOT EXISTS (SELECT FROM orders);
SELECT count(*) FROM charge_order(22, 1) WHERE NULL;
INSERT INTO orders SELECT * FROM charge_order(23, 1) WHERE NOT EXISTS (SELECT FROM orders);
UPDATE orders SET total = 1 FROM charge_order(24, 1) WHERE NOT EXISTS (SELECT FROM charges);
DELETE FROM orders USING charge_order(25, 1) WHERE is_open();
UPDATE orders SET total = 2 WHERE charge_once(id) AND is_open();
WITH charged AS (SELECT * FROM charge_order(26, 1)) SELECT * FROM charged WHERE is_open();
SELECT * FROM (SELECT * FROM charge_order(27, 1) UNION ALL SELECT * FROM charge_order(28, 1) LIMIT 5) AS both_charges WHERE is_open();
PREPARE charge_if AS SELECT * FROM charge_order($1, 1) WHERE $2;
EXECUTE charge_if(29, false);
EXECUTE charge_if(30, true);
-- The condition is tested before the call, and not again after it.
SELECT * FROM charge_order(31, 1) WHERE NOT EXISTS (SELECT FROM charges WHERE order_id = 31);
UPDATE orders SET total = amount_cents FROM charge_order(32, 7) WHERE id = 10 AND NOT is_open() RETURNING id, total;
SELECT 'charged', order_id FROM charges WHERE order_id > 3 ORDER BY 2;
