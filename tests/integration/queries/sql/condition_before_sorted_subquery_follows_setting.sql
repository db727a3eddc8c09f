CREATE TABLE items AS SELECT id FROM generate_series(1, 10) AS id;
SET app.tenant = '0';
BEGIN;
DECLARE with_order CURSOR FOR SELECT items.id FROM items, LATERAL (SELECT id FROM items other WHERE id = items.id ORDER BY id) s WHERE items.id * 0 = current_setting('app.tenant')::int;
MOVE 3 with_order;
SET app.tenant = '1';
MOVE ALL with_order;
\echo :ROW_COUNT
