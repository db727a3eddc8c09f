-- The first ON removes the row for which the later join's expression fails.
CREATE TABLE orders (id int PRIMARY KEY, created_at timestamptz, items jsonb);
CREATE TABLE formats (order_id int PRIMARY KEY, since date);
INSERT INTO orders VALUES (1, '2020-01-01', '{"legacy": 1}'), (2, '2025-01-01', '[7]');
INSERT INTO formats VALUES (1, '2024-01-01'), (2, '2024-01-01');
SELECT o.id, item FROM orders o JOIN formats f ON f.order_id = o.id AND o.created_at >= f.since
  CROSS JOIN jsonb_array_elements(CASE WHEN f.since IS NOT NULL THEN o.items END) item;
BEGIN;
DECLARE c CURSOR FOR SELECT o.id, item FROM orders o JOIN formats f ON f.order_id = o.id AND o.created_at >= f.since
  CROSS JOIN jsonb_array_elements(CASE WHEN f.since IS NOT NULL THEN o.items END) item;
FETCH ALL FROM c;
ROLLBACK;
