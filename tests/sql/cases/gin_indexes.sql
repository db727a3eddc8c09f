-- GIN indexes of each operator class, their errors, and their definitions in the catalogs.
SET client_min_messages = warning;
DROP TABLE IF EXISTS products, product_copies;
CREATE EXTENSION pg_trgm;
CREATE EXTENSION btree_gin;
CREATE TABLE products (id int PRIMARY KEY, name varchar(80), tags text[], details jsonb, shop_id bigint, notes json);
SELECT create_distributed_table('products', 'id') \g /dev/null
INSERT INTO products SELECT id, 'Item ' || id, ARRAY['t' || id % 7], jsonb_build_object('size', id % 5), id % 3
  FROM generate_series(10, 300) AS id;
CREATE INDEX products_name ON products USING gin (name public.gin_trgm_ops) WITH (fastupdate = off);
CREATE INDEX products_tags ON products USING gin (shop_id, tags array_ops) WHERE shop_id > 0;
CREATE INDEX CONCURRENTLY products_details ON products USING gin (details jsonb_path_ops);
CREATE INDEX products_terms ON products USING gin (to_tsvector('english', name), (details -> 'colors'));
CREATE INDEX products_gist_name ON products USING gist (lower(name) gist_trgm_ops (siglen = 32));
CREATE INDEX products_gist_expr ON products USING gist (to_tsvector('simple', name)) WITH (fillfactor = 90);
INSERT INTO products VALUES (1, 'Walking Boots', '{shoes,outdoor}', '{"colors": ["red"], "size": 42.0}', 1),
  (2, 'Running Shoes', '{shoes}', '{"colors": ["red", "blue"]}', 2), (3, NULL, '{}', '[]', 1);
SELECT id FROM products WHERE name ILIKE '%SHOE%' OR details @> '{"size": 42}' ORDER BY id;
SELECT id, name <-> 'runing shoe' AS distance FROM products WHERE name % 'runing shoe';
SELECT id FROM products WHERE lower(name) LIKE '%boot%' OR to_tsvector('simple', name) @@ 'shoes' ORDER BY id;
SELECT id FROM products WHERE 'boot' <% name;
SELECT id FROM products WHERE shop_id = 1 AND tags <@ '{shoes,outdoor}' ORDER BY id;
SELECT id FROM products WHERE details -> 'colors' ? 'blue';
SELECT id FROM products, to_tsquery('english', 'walk:* | runs') AS query WHERE to_tsvector('english', name) @@ query ORDER BY id;
SELECT count(*) FROM products WHERE details @? '$.size ? (@ == 3)';
SELECT sizes.id, (SELECT count(*) FROM products WHERE details @> jsonb_build_object('size', sizes.id))
  FROM (VALUES (1), (42)) AS sizes (id) ORDER BY 1;
PREPARE find_products (text) AS SELECT count(*) FROM products WHERE $1 IS NULL OR name LIKE $1;
EXECUTE find_products ('%em 12%');
EXECUTE find_products ('%');
EXECUTE find_products (NULL);
SET pg_trgm.similarity_threshold = 0.6;
SELECT id FROM products WHERE name % 'item 123' ORDER BY id;
SELECT set_limit(0.75);
SELECT show_limit(), count(*) FROM products WHERE name % 'item 123';
RESET pg_trgm.similarity_threshold;
SET pg_trgm.similarity_threshold = 2;
UPDATE products SET details = details - 'size' WHERE details @> '{"size": 4}';
DELETE FROM products WHERE name ~ 'm 2[0-4]\d$';
SELECT count(*) FROM products WHERE details @> '{"size": 4}' OR name LIKE 'Item 21_';
ALTER TABLE products ALTER COLUMN shop_id TYPE numeric;
SELECT count(*) FROM products WHERE shop_id = 2 AND tags && '{t1,shoes}';
ALTER TABLE products ALTER COLUMN tags TYPE json USING to_json(tags);
REINDEX TABLE products;
CREATE TABLE product_copies (LIKE products INCLUDING ALL);
SELECT replace(indexdef, current_schema || '.', '') FROM pg_indexes
  WHERE tablename LIKE 'product%' AND schemaname = current_schema AND indexname !~ '_name|_expr|_lower|_to_ts' ORDER BY indexname;
SELECT relname, amname, ARRAY(SELECT opcname FROM pg_opclass WHERE oid = ANY (indclass) AND opcmethod = relam ORDER BY 1)
  FROM pg_index JOIN pg_class ON oid = indexrelid JOIN pg_am ON pg_am.oid = relam
  WHERE indrelid = 'products'::regclass ORDER BY 1;
ALTER TABLE product_copies ADD CONSTRAINT has_other_name CHECK (NOT name % 'test' AND name <-> 'x' > 0 AND id % 2 < 2);
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'has_other_name';
BEGIN;
SET LOCAL search_path = pg_catalog;
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'has_other_name';
COMMIT;
CREATE VIEW similar_products AS SELECT id, similarity(name, 'boots') FROM products WHERE name % 'boots';
SELECT * FROM similar_products;
DROP EXTENSION pg_trgm;
DROP EXTENSION btree_gin;
CREATE UNIQUE INDEX ON products USING gin (tags);
CREATE INDEX ON products USING gin (tags DESC);
CREATE INDEX ON products USING gin (tags) INCLUDE (id);
CREATE INDEX ON products USING gin (tags) WITH (fillfactor = 50);
CREATE INDEX ON products USING gin (notes);
CREATE INDEX ON products USING gin (tags jsonb_ops);
CREATE INDEX ON products USING gin (name text_pattern_ops);
CREATE INDEX ON products (name gin_trgm_ops);
DROP VIEW similar_products;
DROP TABLE products, product_copies;
DROP EXTENSION pg_trgm, btree_gin;
