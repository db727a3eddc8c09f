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
