CREATE TABLE items AS SELECT 1 AS id, 2 AS price;
CREATE FUNCTION list_items() RETURNS SETOF items LANGUAGE sql AS 'TABLE items';
SET check_function_bodies = off;
SET row_security = off;
CREATE VIEW swapped AS SELECT id FROM (SELECT (item).* FROM items AS item (price, id)) AS expanded;
CREATE VIEW documents AS SELECT to_jsonb(r) FROM list_items() AS r (number);
CREATE FUNCTION get_document() RETURNS jsonb
    RETURN (SELECT to_jsonb(r) FROM list_items() AS r (number));
TABLE swapped;
TABLE documents;
SELECT get_document();
