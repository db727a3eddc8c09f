CREATE TYPE state AS ENUM ('open', 'paid');
CREATE TABLE orders (id int PRIMARY KEY, state state);
CREATE TABLE unrelated (id int);
PREPARE add_order (int) AS INSERT INTO orders VALUES ($1, 'open');
EXECUTE add_order(1);
ALTER TYPE state RENAME VALUE 'open' TO 'new';
-- Control: no ANALYZE yet.
EXECUTE add_order(2);
ANALYZE unrelated;
EXECUTE add_order(3);
SELECT * FROM orders ORDER BY id;
