SET client_min_messages = warning;
DROP TABLE IF EXISTS shop_orders, shop_items;
CREATE TABLE shop_orders (order_id bigserial PRIMARY KEY, buyer text);
CREATE TABLE shop_items (order_id bigint, product text);
-- Control: currval outside a subquery.
WITH new_order AS (INSERT INTO shop_orders (buyer) VALUES ('ana') RETURNING buyer)
INSERT INTO shop_items SELECT currval('shop_orders_order_id_seq'), 'control for ana' FROM new_order;
WITH new_order AS (INSERT INTO shop_orders (buyer) VALUES ('ben') RETURNING buyer)
INSERT INTO shop_items SELECT (SELECT currval('shop_orders_order_id_seq')), 'ticket for ben' FROM new_order;
SELECT buyer, product FROM shop_items JOIN shop_orders USING (order_id) ORDER BY product;
INSERT INTO shop_orders (buyer) VALUES ('cy') RETURNING order_id, (SELECT lastval());
