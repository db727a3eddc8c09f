-- A STABLE function finds its rows after its transaction has built an index or distributed the table.
CREATE TABLE orders (order_id int PRIMARY KEY, buyer_id int);
CREATE TABLE buyer_statistics (buyer_id int PRIMARY KEY, order_count bigint);
INSERT INTO orders SELECT n, n % 500 FROM generate_series(1, 2000) n;
CREATE FUNCTION count_orders(buyer int) RETURNS bigint STABLE LANGUAGE sql
  AS 'SELECT count(*) FROM orders WHERE buyer_id = buyer';
BEGIN;
DECLARE buyers CURSOR FOR SELECT n, count_orders(n) FROM generate_series(1, 3) n;
CREATE INDEX orders_by_buyer ON orders (buyer_id);
FETCH ALL FROM buyers;
ROLLBACK;
BEGIN;
CREATE INDEX orders_by_buyer ON orders (buyer_id);
DECLARE buyers CURSOR FOR SELECT 'control', n, count_orders(n) FROM generate_series(1, 3) n;
FETCH ALL FROM buyers;
ROLLBACK;
-- The first statement builds the index after its snapshot.
CREATE FUNCTION create_buyer_index() RETURNS trigger LANGUAGE plpgsql SET client_min_messages = warning
  AS 'BEGIN CREATE INDEX IF NOT EXISTS orders_by_buyer ON orders (buyer_id); RETURN NULL; END';
CREATE TRIGGER create_buyer_index BEFORE INSERT ON buyer_statistics EXECUTE FUNCTION create_buyer_index();
INSERT INTO buyer_statistics SELECT n, count_orders(n) FROM generate_series(1, 2) n;
SELECT 'stored', * FROM buyer_statistics ORDER BY buyer_id;
INSERT INTO buyer_statistics SELECT n, count_orders(n) FROM generate_series(3, 4) n;
SELECT 'control', * FROM buyer_statistics WHERE buyer_id > 2 ORDER BY buyer_id;
BEGIN;
DECLARE buyers CURSOR FOR SELECT 'distributed', n, count_orders(n) FROM generate_series(1, 3) n;
SELECT create_distributed_table('orders', 'order_id') \gset
FETCH ALL FROM buyers;
COMMIT;
