-- The date condition removes the legacy row, whose code is no integer. Each plain query is the control of its cursor.
CREATE TABLE orders (id int PRIMARY KEY, created_at timestamptz, code text);
CREATE TABLE formats (order_id int PRIMARY KEY, since date);
CREATE TABLE products (id int PRIMARY KEY);
INSERT INTO orders VALUES (1, '2020-01-01', 'legacy'), (2, '2025-01-01', '2');
INSERT INTO formats VALUES (1, '2024-01-01'), (2, '2024-01-01');
INSERT INTO products VALUES (1), (2);
\set joined 'SELECT o.id FROM orders o JOIN formats f ON f.order_id = o.id LEFT JOIN products p ON p.id = o.code::int WHERE o.created_at >= f.since'
\set tested 'SELECT o.id FROM orders o JOIN formats f ON f.order_id = o.id AND o.created_at >= f.since WHERE EXISTS (SELECT FROM products p WHERE p.id = o.code::int + 0 * f.order_id)'
:joined;
BEGIN; DECLARE c CURSOR FOR :joined; FETCH ALL FROM c; ROLLBACK;
:tested;
BEGIN; DECLARE c CURSOR FOR :tested; FETCH ALL FROM c; ROLLBACK;
