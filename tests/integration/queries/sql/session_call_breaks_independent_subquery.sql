CREATE SEQUENCE numbers;
CREATE TABLE items (id int PRIMARY KEY, price int);
INSERT INTO items VALUES (1, 10), (2, 10), (3, 40);
SET app.price = '7';
SELECT 'control', ARRAY(SELECT id FROM items ORDER BY id LIMIT (SELECT 2));
SELECT set_config('TimeZone', 'UTC', true), ARRAY(SELECT id FROM items ORDER BY id LIMIT (SELECT 2));
WITH page AS (SELECT 2 AS size)
SELECT nextval('numbers'), currval('numbers'),
       ARRAY(SELECT id FROM items ORDER BY id LIMIT (SELECT size FROM page));
WITH audit AS (SELECT set_config('app.actor', 'alice', true))
INSERT INTO items SELECT 1, 0 FROM audit
ON CONFLICT (id) DO UPDATE SET price = (SELECT current_setting('app.price')::int) RETURNING *;
WITH zone AS (SELECT set_config('TimeZone', 'UTC', true))
INSERT INTO items SELECT 2, 0 FROM zone
ON CONFLICT (id) DO UPDATE SET price = (SELECT max(price) FROM items) RETURNING *;
