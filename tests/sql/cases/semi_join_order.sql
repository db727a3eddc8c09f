-- EXISTS keeps the order of a function's or a sorted subquery's rows.
CREATE TABLE items (id int PRIMARY KEY, category int);
SELECT create_distributed_table('items', 'id') \g /dev/null
INSERT INTO items SELECT id, id % 50 FROM generate_series(1, 20000) id;
ANALYZE items;
SELECT ARRAY(SELECT x FROM unnest(ARRAY[50, 3, 99999, 41, 7, 3, 12]) x
    WHERE EXISTS (SELECT FROM items WHERE id = x));
SELECT x FROM unnest(ARRAY[50, 3, 99999, 41, 7, 12]) x
  WHERE (x, x % 50) IN (SELECT id, category FROM items);
SELECT id FROM (SELECT id FROM items ORDER BY id DESC) recent
  WHERE EXISTS (SELECT FROM items WHERE id = recent.id - 1) LIMIT 5;
DROP TABLE items;
