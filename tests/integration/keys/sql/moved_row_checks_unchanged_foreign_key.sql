CREATE TABLE buyers (buyer_id int PRIMARY KEY);
CREATE TABLE orders (order_id int PRIMARY KEY, buyer_id int REFERENCES buyers, cents int);
SELECT create_distributed_table('orders', 'order_id') \gset
SET session_replication_role = replica;
INSERT INTO orders SELECT generate_series(1, 8), 7, 0;
RESET session_replication_role;
UPDATE orders SET cents = 1;
SELECT 'control', sum(cents) FROM orders;
UPDATE orders SET order_id = order_id + 100;
SELECT 'moved', min(order_id) FROM orders;
