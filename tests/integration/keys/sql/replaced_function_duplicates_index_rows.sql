CREATE TABLE orders (order_id int PRIMARY KEY, cents int);
SELECT create_distributed_table('orders', 'order_id') \gset
INSERT INTO orders SELECT id, 100 * id FROM generate_series(1, 4) id;
CREATE FUNCTION compute_fee(cents int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT cents / 10';
CREATE INDEX ON orders (compute_fee(cents));
CREATE OR REPLACE FUNCTION compute_fee(cents int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT cents / 20';
UPDATE orders SET cents = 1000 WHERE order_id = 4;
SET enable_seqscan = off;
SELECT 'count and sum', count(*), sum(cents) FROM orders WHERE compute_fee(cents) BETWEEN 0 AND 1000;
CREATE TABLE coupons (coupon_id int PRIMARY KEY, code text);
CREATE FUNCTION normalize_code(code text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(code)';
CREATE UNIQUE INDEX ON coupons (normalize_code(code));
INSERT INTO coupons VALUES (1, 'A1');
CREATE OR REPLACE FUNCTION normalize_code(code text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT code';
DELETE FROM coupons;
INSERT INTO coupons VALUES (2, 'a1') RETURNING 'inserted into the empty table', coupon_id;
