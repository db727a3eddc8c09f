-- Which writes compute a generated column again after the replacement of its function.
SET client_min_messages = warning;
CREATE SCHEMA generation;
SET search_path = generation, public;
CREATE FUNCTION add_tax(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 1';
CREATE FUNCTION get_rate(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1';
CREATE TABLE items (id int PRIMARY KEY, net int, region int, note text,
  gross int GENERATED ALWAYS AS (add_tax(net)) STORED, rate int GENERATED ALWAYS AS (get_rate(region)) STORED);
SELECT create_distributed_table('items', 'id') \g /dev/null
CREATE UNIQUE INDEX ON items (gross, id);
INSERT INTO items (id, net, region) SELECT n, 1, 1 FROM generate_series(1, 8) n;
CREATE TABLE sales (id int, year int, net int, gross int GENERATED ALWAYS AS (add_tax(net)) STORED) PARTITION BY LIST (year);
CREATE TABLE old_sales PARTITION OF sales FOR VALUES IN (2025);
CREATE TABLE new_sales PARTITION OF sales DEFAULT;
INSERT INTO sales VALUES (1, 2025, 1), (2, 2025, 1);
CREATE OR REPLACE FUNCTION add_tax(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 100';
CREATE OR REPLACE FUNCTION get_rate(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2';
UPDATE items SET note = 'unrelated' WHERE id = 1 RETURNING *;
UPDATE items SET net = net WHERE id = 2 RETURNING *;
UPDATE items SET region = 2 WHERE id = 3 RETURNING *;
INSERT INTO items (id) VALUES (4), (9) ON CONFLICT (id) DO UPDATE SET note = 'upsert' RETURNING *;
INSERT INTO items (id) VALUES (5) ON CONFLICT (id) DO UPDATE SET note = 'skipped' WHERE false;
INSERT INTO items (id) VALUES (6) ON CONFLICT (id) DO NOTHING;
MERGE INTO items USING (VALUES (7), (8)) v (key) ON id = key
  WHEN MATCHED AND id = 7 THEN UPDATE SET note = 'merge' WHEN MATCHED THEN UPDATE SET net = 2;
SELECT * FROM items ORDER BY id;
SELECT id FROM items WHERE gross = 101 ORDER BY id;
UPDATE sales SET year = 2026 WHERE id = 1;
UPDATE sales SET id = 3 WHERE id = 2;
SELECT * FROM sales ORDER BY id;
DROP SCHEMA generation CASCADE;
