CREATE TABLE items AS SELECT id FROM generate_series(1, 10) AS id;
SET app.tenant = 0;
BEGIN;
DECLARE with_offset CURSOR FOR SELECT 'with_offset', s.* IS NULL FROM items, LATERAL (SELECT id FROM items other WHERE id = items.id OFFSET 0) s
  WHERE items.id * 0 = current_setting('app.tenant')::int;
FETCH 2 with_offset;
DECLARE with_distinct CURSOR FOR SELECT 'with_distinct', s.* IS NULL FROM items, LATERAL (SELECT DISTINCT id FROM items other WHERE id = items.id) s
  WHERE items.id * 0 = current_setting('app.tenant')::int;
FETCH 2 with_distinct;
DECLARE with_distinct_on CURSOR FOR SELECT 'with_distinct_on', s.* IS NULL FROM items, LATERAL (SELECT DISTINCT ON (id) id FROM items other WHERE id = items.id) s
  WHERE items.id * 0 = current_setting('app.tenant')::int;
FETCH 2 with_distinct_on;
DECLARE with_window CURSOR FOR SELECT 'with_window', s.* IS NULL FROM items, LATERAL (SELECT rank() OVER () FROM items other WHERE id = items.id) s
  WHERE items.id * 0 = current_setting('app.tenant')::int;
FETCH 2 with_window;
DECLARE with_union CURSOR FOR SELECT 'with_union', s.* IS NULL FROM items, LATERAL (SELECT id FROM items other WHERE id = items.id UNION SELECT items.id) s
  WHERE items.id * 0 = current_setting('app.tenant')::int;
FETCH 2 with_union;
SET app.tenant = 1;
FETCH ALL with_offset;
FETCH ALL with_distinct;
FETCH ALL with_distinct_on;
FETCH ALL with_window;
FETCH ALL with_union;
ROLLBACK;
