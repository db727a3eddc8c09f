CREATE SEQUENCE ids;
CREATE TABLE items AS SELECT generate_series(1, 2) AS id;
CREATE FUNCTION list_ids() RETURNS SETOF bigint LANGUAGE sql AS $$SELECT nextval('ids') FROM generate_series(1, 2)$$;
SELECT nextval('ids'), list_ids();
SELECT 2 * -sum(nextval('ids')) OVER () ORDER BY -sum(nextval('ids')) OVER ();
SELECT id, (SELECT nextval('ids') + id) > 0 FROM items ORDER BY id FOR UPDATE;
