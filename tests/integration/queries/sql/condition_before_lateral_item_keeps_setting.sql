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
-- The condition guards the function, which fails for an object.
CREATE TABLE orders (id int PRIMARY KEY, tenant int, lines jsonb);
INSERT INTO orders VALUES (1, 1, '[1, 2]'), (2, 0, '{}'), (3, 1, '[3]'), (4, 3, '[4]');
SET app.number = 1;
BEGIN;
DECLARE lines CURSOR FOR SELECT id, line FROM orders LEFT JOIN jsonb_array_elements(lines) WITH ORDINALITY line ON true
  WHERE tenant = current_setting('app.number')::int;
FETCH 1 lines;
SET app.number = 3;
FETCH ALL lines;
ROLLBACK;
