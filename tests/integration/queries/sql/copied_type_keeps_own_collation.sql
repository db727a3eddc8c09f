CREATE TABLE products (sku text COLLATE "C" PRIMARY KEY, title text);
INSERT INTO products VALUES ('a1', 'École');
CREATE FUNCTION get_slug(wanted_sku text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE found_title products.title%TYPE;
BEGIN SELECT title INTO found_title FROM products WHERE sku = wanted_sku; RETURN lower(found_title); END $$;
CREATE FUNCTION lower_dynamically(sku text, title text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE result text;
BEGIN EXECUTE 'SELECT lower($1)' INTO result USING title; RETURN result; END $$;
SELECT get_slug('a1'); -- Control.
SELECT get_slug(sku) FROM products;
SELECT lower_dynamically(sku, title) FROM products;
