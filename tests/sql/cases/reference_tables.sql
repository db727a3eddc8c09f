SET client_min_messages = warning;
DROP TABLE IF EXISTS venues, regions, seats, sales;
CREATE TABLE regions (id int PRIMARY KEY, name text);
CREATE TABLE venues (id int PRIMARY KEY, region int REFERENCES regions, capacity numeric);
CREATE TABLE seats (id int PRIMARY KEY, label text);
CREATE TABLE sales (id int PRIMARY KEY, venue bigint, seat int, price int);
INSERT INTO regions VALUES (1, 'north'), (2, 'south'), (3, NULL);
SELECT create_reference_table('regions') \g /dev/null
SELECT create_reference_table('venues') \g /dev/null
SELECT create_reference_table('seats') \g /dev/null
SELECT create_distributed_table('sales', 'id') \g /dev/null
SELECT count(*), count(v.id) FROM sales s LEFT JOIN venues v ON v.id = s.venue;
INSERT INTO venues SELECT n, nullif(n % 4, 0), n * 10 FROM generate_series(1, 9) AS n;
INSERT INTO seats SELECT n, repeat('x', 200) || n FROM generate_series(1, 9000) AS n;
INSERT INTO sales SELECT n, nullif(n % 12, 5), n * 7, n % 13 FROM generate_series(1, 2000) AS n;
SELECT r.name, count(*), sum(price) FROM regions r JOIN venues v ON v.region = r.id JOIN sales s ON s.venue = v.id GROUP BY 1 ORDER BY 1;
SELECT v.region, count(*) FROM sales s LEFT JOIN venues v ON v.id = s.venue AND v.capacity > 20 GROUP BY 1 ORDER BY 1;
SELECT v.id, count(s.id) FROM venues v LEFT JOIN sales s ON s.venue = v.id AND s.id < 4 GROUP BY 1 ORDER BY 1;
SELECT count(*), count(v.id), count(s.id) FROM sales s FULL JOIN venues v ON v.id = s.venue + 5;
SELECT count(*) FROM sales s WHERE EXISTS (SELECT FROM venues v WHERE v.id = s.venue AND v.capacity > s.price * 5);
SELECT count(*) FROM sales s WHERE NOT EXISTS (SELECT FROM venues v WHERE v.id = s.venue);
SELECT count(*) FROM sales, regions;
SELECT count(*) FROM sales s JOIN venues v ON v.capacity < s.price * 3 WHERE v.id IN (SELECT id FROM regions);
SELECT DISTINCT v.region FROM sales s JOIN venues v ON v.id = s.venue ORDER BY 1;
SELECT s.id, v.capacity FROM sales s JOIN venues v ON v.id = s.venue ORDER BY v.capacity DESC, s.id LIMIT 3;
SELECT s.id, count(*) FROM sales s JOIN venues v ON v.region = s.venue GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2;
SELECT r.id, (SELECT count(*) FROM sales s JOIN venues v ON v.id = s.venue WHERE v.region = r.id) FROM regions r ORDER BY 1;
SELECT (SELECT sum(capacity) FROM sales s JOIN venues v ON v.id = s.venue) + 1;
-- These rows are too large for a broadcast.
SELECT count(*), max(right(label, 4)) FROM sales s JOIN seats t ON t.id = s.seat;
PREPARE by_capacity (int) AS SELECT count(*) FROM sales s JOIN venues v ON v.id = s.venue WHERE v.capacity > $1;
BEGIN;
EXECUTE by_capacity (50);
UPDATE venues SET capacity = 100 WHERE id = 1;
EXECUTE by_capacity (50);
ROLLBACK;
DROP TABLE venues, regions, seats, sales;
