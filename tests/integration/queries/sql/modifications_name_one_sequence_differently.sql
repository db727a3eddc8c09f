CREATE TABLE orders (id serial, position int);
CREATE TABLE invoices (id bigint, order_id bigint);
WITH created AS (INSERT INTO orders (position) SELECT generate_series(1, 3) RETURNING id)
INSERT INTO invoices SELECT nextval('orders_id_seq'), id FROM created;
SELECT * FROM invoices ORDER BY id;
