CREATE TABLE orders (id int PRIMARY KEY, buyer_id int, city text);
CREATE TABLE buyers (id int PRIMARY KEY, city_id int);
CREATE TABLE cities (id int PRIMARY KEY, name text);
INSERT INTO orders VALUES (1, 1, 'old'), (2, 2, 'old');
INSERT INTO buyers VALUES (1, 1), (2, 2);
INSERT INTO cities SELECT i, 'city' || i FROM generate_series(1, 5000) i;
ANALYZE;
SELECT 'control', id, (SELECT name FROM cities c JOIN buyers b ON c.id = b.city_id WHERE b.id = o.buyer_id)
  FROM orders o ORDER BY id;
SELECT id, (SELECT name FROM cities WHERE id = (SELECT city_id FROM buyers WHERE id = o.buyer_id))
  FROM orders o ORDER BY id;
SELECT o.id, name FROM orders o,
  LATERAL (SELECT name FROM cities WHERE id = (SELECT city_id FROM buyers WHERE id = o.buyer_id)) c ORDER BY 1;
SELECT id, (SELECT name FROM cities c, LATERAL (SELECT city_id FROM buyers WHERE id = o.buyer_id LIMIT 1) b
  WHERE c.id = b.city_id) FROM orders o ORDER BY id;
UPDATE orders o SET city = (SELECT name FROM cities WHERE id = (SELECT city_id FROM buyers WHERE id = o.buyer_id));
SELECT * FROM orders ORDER BY id;
DELETE FROM orders o
  WHERE (SELECT name FROM cities WHERE id = (SELECT city_id FROM buyers WHERE id = o.buyer_id)) IS NULL;
SELECT count(*) FROM orders;
