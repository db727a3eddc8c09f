-- A view does not see later columns of a function's result.
CREATE TABLE orders (order_id int PRIMARY KEY, cents int);
CREATE TABLE discounts (order_id int PRIMARY KEY, percent int);
SELECT create_distributed_table('orders', 'order_id') \gset
INSERT INTO orders VALUES (1, 1000), (2, 2000);
INSERT INTO discounts VALUES (1, 10), (2, 20);
CREATE FUNCTION list_orders() RETURNS SETOF orders STABLE LANGUAGE sql AS 'SELECT * FROM orders ORDER BY order_id';
CREATE FUNCTION get_order(id int) RETURNS orders STABLE LANGUAGE sql AS 'SELECT * FROM orders WHERE order_id = id';
CREATE VIEW joined AS SELECT order_id, cents FROM list_orders() NATURAL JOIN discounts;
CREATE VIEW rebates AS
  SELECT order_id, (SELECT cents * percent / 100 FROM get_order(discounts.order_id)) AS rebate FROM discounts;
CREATE VIEW first_order AS SELECT (get_order(1)).*;
CREATE VIEW joined_table AS SELECT order_id, cents FROM orders NATURAL JOIN discounts;
ALTER TABLE orders ADD COLUMN percent int DEFAULT 0;
SELECT 'control', * FROM joined_table ORDER BY order_id;
SELECT 'joined', * FROM joined ORDER BY order_id;
SELECT 'rebates', * FROM rebates ORDER BY order_id;
SELECT 'first_order', * FROM first_order;
