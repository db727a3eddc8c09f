CREATE TABLE items (id int PRIMARY KEY);
INSERT INTO items SELECT generate_series(1, 3);
SET app.number = 1;
BEGIN;
DECLARE numbers CURSOR FOR SELECT number FROM items, LATERAL (SELECT id FROM items other WHERE id >= items.id ORDER BY id LIMIT 1) next(number)
  WHERE id + 0 = current_setting('app.number')::int;
FETCH 1 numbers;
SET app.number = 3;
FETCH ALL numbers;
ROLLBACK;
CREATE TABLE parts (id int PRIMARY KEY, item_id int);
INSERT INTO parts VALUES (10, 1), (11, 1), (30, 3), (31, 3), (32, 3);
BEGIN;
DECLARE last_parts CURSOR FOR SELECT items.id, part.id FROM items
  LEFT JOIN LATERAL (SELECT id FROM parts WHERE item_id = items.id ORDER BY id DESC LIMIT 1) part ON true
  WHERE items.id + 0 <= current_setting('app.number')::int;
DECLARE part_counts CURSOR FOR SELECT id, count FROM items, LATERAL (SELECT count(*) FROM parts WHERE item_id = items.id) part
  WHERE id + 0 = current_setting('app.number')::int;
-- The condition still guards the subquery.
DECLARE quotients CURSOR FOR SELECT quotient FROM items, LATERAL (SELECT id / (items.id - 2) AS quotient FROM parts ORDER BY id LIMIT 1) part
  WHERE id + 0 = current_setting('app.number')::int;
FETCH 1 last_parts;
FETCH 1 part_counts;
FETCH 1 quotients;
SET app.number = 3;
FETCH ALL last_parts;
FETCH ALL part_counts;
FETCH ALL quotients;
ROLLBACK;
