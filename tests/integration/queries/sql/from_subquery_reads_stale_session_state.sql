CREATE TABLE orders (id int PRIMARY KEY);
INSERT INTO orders VALUES (1);
CREATE SEQUENCE numbers;
SELECT nextval('numbers'), set_config('app.seller_id', '1', false);
CREATE VIEW numbered AS SELECT id, (SELECT currval('numbers')) AS number FROM orders;
CREATE VIEW sellers AS SELECT id, (SELECT current_setting('app.seller_id')) AS seller_id FROM orders;
SELECT 'control', nextval('numbers'), (SELECT currval('numbers')) FROM orders;
SELECT nextval('numbers'), number FROM numbered;
SELECT set_config('app.seller_id', '2', false), seller_id FROM sellers;
WITH unused AS (SELECT WHERE (SELECT pg_try_advisory_lock(9))) SELECT 1;
SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid();
WITH inner_query AS (SELECT WHERE 0 IN (SELECT nextval('numbers'))), unused AS (TABLE inner_query) SELECT 1;
WITH inner_query AS (SELECT WHERE (SELECT nextval('numbers')) > 0), unused AS (TABLE inner_query)
SELECT count(*) FROM inner_query;
SELECT last_value FROM numbers;
INSERT INTO orders VALUES (2), (3);
SELECT set_config('app.seller_id', id::text, false), seller_id, seller_id || '!' FROM sellers ORDER BY id;
SELECT set_config('app.seller_id', '4', false), seller_id, count(*) FROM sellers GROUP BY seller_id;
