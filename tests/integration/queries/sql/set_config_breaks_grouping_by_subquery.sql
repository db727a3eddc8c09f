CREATE TABLE items (id int PRIMARY KEY, price int);
INSERT INTO items VALUES (1, 10), (2, 10), (3, 40);
CREATE VIEW price_groups AS
  SELECT price > (SELECT avg(price) FROM items) AS is_expensive, count(*) AS item_count
  FROM items GROUP BY price > (SELECT avg(price) FROM items);
SELECT 'control', set_config('app.name', 'UTC', true), * FROM price_groups ORDER BY 3;
SELECT set_config('TimeZone', 'UTC', true), * FROM price_groups ORDER BY 2;
SELECT set_config('app.' || is_expensive, item_count::text, true) FROM price_groups ORDER BY 1;
SELECT DISTINCT set_config('TimeZone', 'UTC', true), price - (SELECT min(price) FROM items)
FROM items ORDER BY price - (SELECT min(price) FROM items);
