-- User-defined text search configurations, and aclexplode.
SET client_min_messages = warning;
CREATE EXTENSION unaccent;
CREATE TEXT SEARCH CONFIGURATION product_search (COPY = english);
CREATE TABLE products (id int PRIMARY KEY, title text, document tsvector);
SELECT create_distributed_table('products', 'id') \g /dev/null
CREATE INDEX ON products USING gin (document);
SELECT to_tsvector('product_search', 'The Cafés in São-Paulo sell 12 crêpes');
ALTER TEXT SEARCH CONFIGURATION product_search ALTER MAPPING FOR hword, hword_part, word WITH unaccent, english_stem;
SELECT to_tsvector('product_search', 'The Cafés in São-Paulo sell 12 crêpes');
INSERT INTO products (id, title) VALUES (1, 'Crème brûlée torches'), (2, 'Running shoes'), (3, 'Thé of the day');
UPDATE products SET document = setweight(to_tsvector('public.product_search'::regconfig, title), 'A');
SELECT id, document, ts_headline('product_search', title, plainto_tsquery('product_search', 'crème')) FROM products
WHERE document @@ websearch_to_tsquery('product_search', 'creme or run') ORDER BY id;
SELECT ts_headline('running shoes', to_tsquery('english', 'run'), 'StartSel=[, StopSel=]');
BEGIN;
ALTER TEXT SEARCH CONFIGURATION product_search DROP MAPPING FOR uint;
SELECT to_tsvector('product_search', '12 shoes');
ROLLBACK;
SELECT to_tsvector('product_search', '12 shoes');
CREATE TEXT SEARCH CONFIGURATION only_words (PARSER = default);
ALTER TEXT SEARCH CONFIGURATION only_words ADD MAPPING FOR asciiword, word WITH unaccent, simple;
CREATE TEXT SEARCH CONFIGURATION copied_words (COPY = only_words);
SELECT to_tsvector('copied_words', 'The 12 Cafés'), to_tsquery('only_words', 'Cafés:*');
SELECT plainto_tsquery('only_words', title), plainto_tsquery('product_search', title) FROM products ORDER BY id;
SELECT cfgname, alias, mapseqno, mapdict::regdictionary FROM pg_ts_config_map JOIN pg_ts_config ON oid = mapcfg
JOIN ts_token_type('default') ON tokid = maptokentype WHERE cfgname IN ('product_search', 'only_words', 'russian') ORDER BY 1, 2, 3;
SELECT * FROM ts_token_type('default');
ALTER TEXT SEARCH CONFIGURATION only_words ADD MAPPING FOR word WITH simple;
ALTER TEXT SEARCH CONFIGURATION only_words ADD MAPPING FOR missing WITH simple;
ALTER TEXT SEARCH CONFIGURATION only_words ADD MAPPING FOR url WITH missing;
ALTER TEXT SEARCH CONFIGURATION only_words DROP MAPPING FOR url;
ALTER TEXT SEARCH CONFIGURATION only_words DROP MAPPING IF EXISTS FOR url;
CREATE TEXT SEARCH CONFIGURATION only_words (COPY = simple);
CREATE TEXT SEARCH CONFIGURATION other_words (COPY = missing);

CREATE ROLE search_owner;
SET ROLE search_owner;
DROP TEXT SEARCH CONFIGURATION only_words;
CREATE TEXT SEARCH CONFIGURATION own_words (COPY = simple);
RESET ROLE;
ALTER TEXT SEARCH CONFIGURATION only_words OWNER TO search_owner;
GRANT SELECT, UPDATE (title) ON products TO search_owner WITH GRANT OPTION;
GRANT INSERT ON products TO PUBLIC;
SELECT grantee = 0, grantor = relowner, privilege_type, is_grantable FROM pg_class, aclexplode(relacl)
WHERE oid = 'products'::regclass AND grantee <> relowner ORDER BY 3;
SELECT attname, (aclexplode(attacl)).privilege_type FROM pg_attribute WHERE attrelid = 'products'::regclass ORDER BY 1;
DROP ROLE search_owner;
DROP OWNED BY search_owner;
DROP ROLE search_owner;
SELECT to_tsvector('only_words', 'x');
DROP TEXT SEARCH CONFIGURATION IF EXISTS product_search, copied_words, only_words;
SELECT to_tsvector('product_search', '12 shoes');
DROP TABLE products;
DROP EXTENSION unaccent;
