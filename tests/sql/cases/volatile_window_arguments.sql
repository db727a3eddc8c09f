-- A volatile argument is evaluated for each result, on the row that the window function selects.
CREATE SEQUENCE counter;
CREATE TABLE items (id int PRIMARY KEY, category int, label text);
SELECT create_distributed_table('items', 'id') \g /dev/null
INSERT INTO items SELECT id, id % 2, nullif('item' || id, 'item3') FROM generate_series(1, 7) id;
SELECT id, first_value(nextval('counter')) OVER (ORDER BY id) FROM items ORDER BY id DESC;
SELECT id, last_value(label || ':' || id || ':' || nextval('counter'))
    OVER (PARTITION BY category ORDER BY id ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING)
  FROM items ORDER BY id;
SELECT id, nth_value(1000 * id + nextval('counter'), nullif(id % 4, 0)) OVER w,
    lag(label) OVER w, sum(id) OVER w, lead(1000 * id + nextval('counter'), 2, -id) OVER w
  FROM items WINDOW w AS (ORDER BY id) ORDER BY id;
SELECT id, lag(id, nullif(id % 3 + 1, 3), nextval('counter')) OVER (ORDER BY id),
    count(*) OVER (PARTITION BY category), rank() OVER (ORDER BY label)
  FROM items ORDER BY id;
SELECT id, lag(nextval('counter')) OVER (ORDER BY id), nextval('counter') FROM items;
SELECT category, lag(1000 * sum(id) + nextval('counter')) OVER (ORDER BY category)
  FROM items GROUP BY category ORDER BY category;
SELECT id, lead((SELECT other.label FROM items other WHERE other.id = items.id + 1)
    || nextval('counter')) OVER (ORDER BY id) FROM items ORDER BY id;
SELECT id, (SELECT max(value) FROM (SELECT lag(items.id * n + floor(random())) OVER (ORDER BY n)
    FROM generate_series(1, 3) n) shifted (value)) FROM items ORDER BY id;
SELECT count(DISTINCT value) FROM (SELECT first_value(gen_random_uuid()) OVER () FROM items) v (value);
SELECT lead(nextval('counter')) OVER () FROM generate_series(1, 5) LIMIT 2;
SELECT id, lead(nextval('counter')) OVER (ORDER BY id) FROM items LIMIT 2;
SELECT lag(nextval('counter')) OVER (), lag(nextval('counter')) OVER () FROM generate_series(1, 3);
-- A volatile key has the value of an equal output.
SELECT -nextval('counter'), row_number() OVER (ORDER BY -nextval('counter')),
    count(*) OVER (PARTITION BY -nextval('counter')) FROM items ORDER BY 2;
SELECT array_agg(number ORDER BY value) FROM (SELECT random() + id % 1,
    row_number() OVER (ORDER BY random() + id % 1), label FROM items) ranked (value, number);
SELECT currval('counter');
DROP TABLE items;
DROP SEQUENCE counter;
