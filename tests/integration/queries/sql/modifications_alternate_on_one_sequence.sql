CREATE SEQUENCE ids;
CREATE TABLE orders (id bigint DEFAULT nextval('ids'), position int);
CREATE TABLE invoices (id bigint DEFAULT nextval('ids'), order_id bigint);
WITH created AS (INSERT INTO orders (position) SELECT generate_series(1, 3) RETURNING id)
INSERT INTO invoices (order_id) SELECT id FROM created;
WITH created AS (INSERT INTO orders SELECT nextval('ids'), n FROM generate_series(4, 6) n RETURNING id)
INSERT INTO invoices SELECT nextval('ids'), id FROM created;
SELECT * FROM invoices ORDER BY id;
WITH created AS (INSERT INTO orders VALUES (nextval('ids'), 7), (nextval('ids'), 8) RETURNING id)
SELECT id, nextval('ids') FROM created;
INSERT INTO orders SELECT nextval('ids'), n FROM generate_series(9, 10) n RETURNING id, nextval('ids');
WITH changed AS (UPDATE orders SET id = nextval('ids') RETURNING id)
SELECT DISTINCT nextval('ids') - id FROM changed;
