-- The nodes are killed while this session is connected.
CREATE TABLE orders (id int PRIMARY KEY);
-- Their conversion takes longer than the search for abandoned schemas.
SELECT format('CREATE TABLE other_%s (id int PRIMARY KEY)', n) FROM generate_series(1, 200) AS n \gexec
CREATE TEMPORARY TABLE recent_orders (id int);
CREATE TEMPORARY VIEW order_ids AS SELECT id FROM orders;
\! grep --no-filename . "$DATA_DIRECTORY"/run/*.pid | xargs kill -KILL; sleep 1
