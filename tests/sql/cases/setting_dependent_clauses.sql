-- Checks joins, RETURNING, GROUP BY and ON CONFLICT that depend on their statement's session calls.
SET TimeZone = 'UTC';
SET app.id = '0';
CREATE TABLE zoned_sales (id int PRIMARY KEY, code text, sold_at timestamptz DEFAULT '2025-06-10 20:00Z');
SELECT create_distributed_table('zoned_sales', 'id') \g /dev/null
CREATE SEQUENCE sale_numbers;
INSERT INTO zoned_sales VALUES (1, 'a'), (2, 'b'), (3, 'c');
SELECT count(*) FROM (SELECT set_config('timezone', 'Asia/Tokyo', true)) s, zoned_sales WHERE sold_at::date = '2025-06-11';
SELECT count(*) FROM zoned_sales, (SELECT set_config('timezone', 'Asia/Tokyo', true)) s WHERE sold_at::date = '2025-06-11';
SELECT count(*) FROM (SELECT set_config('timezone', 'Asia/Tokyo', true)) s, zoned_sales WHERE id = 1 AND sold_at::date = '2025-06-11';
SELECT count(*) FROM set_config('timezone', 'Asia/Tokyo', true) s, zoned_sales WHERE id = 1 AND sold_at::date = '2025-06-11';
WITH s AS (SELECT set_config('timezone', 'Asia/Tokyo', true)) SELECT count(*) FROM s, zoned_sales WHERE sold_at::date = '2025-06-11';
SELECT count(*) FROM (SELECT set_config('timezone', 'Asia/Tokyo', true)) s WHERE EXISTS (SELECT FROM zoned_sales WHERE sold_at::date = '2025-06-11' AND code <> s.set_config);
SELECT code FROM (SELECT set_config('app.id', '2', true)) s, zoned_sales WHERE id = current_setting('app.id')::int;
UPDATE zoned_sales SET code = code FROM (SELECT set_config('timezone', 'Asia/Tokyo', true)) s WHERE sold_at::date = '2025-06-11';
UPDATE zoned_sales SET code = (SELECT set_config('app.id', code, true)) RETURNING code = current_setting('app.id');
WITH s AS (SELECT g, set_config('app.id', g::text, true) FROM generate_series(4, 6) g) INSERT INTO zoned_sales SELECT * FROM s RETURNING current_setting('app.id');
SELECT set_config('timezone', 'Asia/Tokyo', true), ('a', id) IN (SELECT code, id FROM zoned_sales WHERE sold_at::date > '2020-01-01') OR id = 2 found FROM zoned_sales GROUP BY ('a', id) IN (SELECT code, id FROM zoned_sales WHERE sold_at::date > '2020-01-01') OR id = 2 ORDER BY found;
SELECT set_config('timezone', 'Asia/Tokyo', true), 'a' IN (SELECT sold_at::text FROM zoned_sales) OR id = 2 FROM zoned_sales GROUP BY 'b' IN (SELECT sold_at::text FROM zoned_sales) OR id = 2;
INSERT INTO zoned_sales VALUES (1, set_config('timezone', 'Asia/Tokyo', true)), (2, 'b') ON CONFLICT (id) DO UPDATE SET code = (SELECT max(sold_at::date)::text FROM zoned_sales) RETURNING code;
INSERT INTO zoned_sales VALUES (1, set_config('timezone', 'Asia/Tokyo', true)), (3, 'c') ON CONFLICT (id) DO UPDATE SET code = 'x' WHERE zoned_sales.code IN (SELECT sold_at::date::text FROM zoned_sales) RETURNING id;
INSERT INTO zoned_sales SELECT 1, set_config('timezone', 'Asia/Tokyo', true) WHERE random() < 0 ON CONFLICT (id) DO UPDATE SET code = (SELECT max(sold_at::date)::text FROM zoned_sales);
WITH days AS MATERIALIZED (SELECT sold_at::date FROM zoned_sales) INSERT INTO zoned_sales VALUES (1, set_config('timezone', 'Asia/Tokyo', true)) ON CONFLICT (id) DO UPDATE SET code = (SELECT max(sold_at)::text FROM days) RETURNING code;
INSERT INTO zoned_sales VALUES (1, nextval('sale_numbers')) ON CONFLICT (id) DO UPDATE SET code = (SELECT currval('sale_numbers')) RETURNING code;
INSERT INTO zoned_sales VALUES (7, set_config('app.id', 'x', true)) ON CONFLICT (id) DO UPDATE SET code = (SELECT current_setting('app.id')::int) RETURNING code;
DROP TABLE zoned_sales;
DROP SEQUENCE sale_numbers;
-- ON CONFLICT reads the setting that its own input row has set.
CREATE TABLE setting_upserts (id int PRIMARY KEY, value text);
SELECT create_distributed_table('setting_upserts', 'id') \g /dev/null
INSERT INTO setting_upserts VALUES (1), (2), (3);
SET test.upsert = '0';
INSERT INTO setting_upserts VALUES (1, set_config('test.upsert', 'a', false)), (2, set_config('test.upsert', 'b', false))
  ON CONFLICT (id) DO UPDATE SET value = current_setting('test.upsert') RETURNING value;
INSERT INTO setting_upserts SELECT g, set_config('test.upsert', g::text, false) FROM generate_series(1, 4) g
  ON CONFLICT (id) DO UPDATE SET value = 'c' || current_setting('test.upsert') WHERE current_setting('test.upsert') <> '2';
INSERT INTO setting_upserts SELECT 1, set_config('test.upsert', g::text, false) FROM generate_series(1, 2) g
  ON CONFLICT (id) DO UPDATE SET value = current_setting('test.upsert');
SELECT * FROM setting_upserts ORDER BY id;
ALTER TABLE setting_upserts ADD code int UNIQUE;
UPDATE setting_upserts SET code = id;
INSERT INTO setting_upserts SELECT g + 10, set_config('test.upsert', g::text, false), g FROM generate_series(1, 4) g
  ON CONFLICT (code) DO UPDATE SET value = 'd' || current_setting('test.upsert');
SELECT * FROM setting_upserts ORDER BY id;
DROP TABLE setting_upserts;
