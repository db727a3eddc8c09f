CREATE SEQUENCE ids;
CREATE TABLE items AS SELECT generate_series(1, 3) AS id;
CREATE FUNCTION add_strictly(a bigint, b bigint DEFAULT nextval('ids')) RETURNS bigint STRICT
  LANGUAGE plpgsql AS 'BEGIN RETURN a + b; END';
SELECT 'control', nextval('ids') > 0 AND true, nextval('ids') < 0 OR NULL, concat(NULL, nextval('ids'));
SELECT count(*) FROM items WHERE nextval('ids') > 0 AND false;
SELECT count(*) FROM items WHERE nextval('ids') > 0 OR 1 = 1;
SELECT NULL + nextval('ids'), nextval('ids') || NULL::text, add_strictly(NULL), add_strictly(nextval('ids'), NULL);
SELECT last_value FROM ids;
CREATE FUNCTION make_record(a bigint, b bigint, OUT x int, OUT y int) STRICT LANGUAGE sql AS 'SELECT 1, 2';
SELECT * FROM make_record(NULL, nextval('ids'));
SELECT last_value FROM ids;
SELECT 'control', NULL + count(*) * random() FROM items;
SELECT 'control', (random(), 1) < (NULL, 2);
