CREATE TABLE items (id int PRIMARY KEY);
INSERT INTO items SELECT generate_series(1, 3);
SET app.number = 1;
BEGIN;
DECLARE numbers CURSOR FOR SELECT number FROM items, generate_series(id, id) number
  WHERE id + 0 = current_setting('app.number')::int;
FETCH 1 numbers;
SET app.number = 3;
FETCH ALL numbers;
ROLLBACK;
