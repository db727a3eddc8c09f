CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1), (2);
CREATE FUNCTION get_first(a int, b float8) RETURNS int LANGUAGE sql AS 'SELECT a';
SELECT (SELECT sum(get_first(o.id, i.id * random())) FROM items i) FROM items o ORDER BY 1;
SELECT (SELECT count(o.id > 0 OR (false AND random() > i.id)) FROM items i) FROM items o;
SELECT false AND random() > id, count(*) FROM items;
SELECT get_first(1, id + random()), count(*) FROM items;
SELECT count(*) FROM (SELECT FROM items LIMIT NULL + (id + random())) s;
