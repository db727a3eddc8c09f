-- Checks that sharing, merging and decorrelating subqueries keeps their results, order and guards.
SET client_min_messages = warning;
CREATE TABLE rewrite_orders (id int PRIMARY KEY, reference text, price int);
CREATE TABLE rewrite_lines (id int PRIMARY KEY, order_id int, total int, quantity int);
SELECT create_distributed_table('rewrite_orders', 'id') \g /dev/null
SELECT create_distributed_table('rewrite_lines', 'id') \g /dev/null
INSERT INTO rewrite_orders VALUES (1, '1'), (2, 'fee'), (4, '4');
INSERT INTO rewrite_lines VALUES (1, 1, 90, 3), (2, 1, 5, 0), (3, 3, 7, 0), (4, 4, 8, 2);
CREATE VIEW rewrite_prices AS SELECT id, order_id, quantity > 0 AS is_valid, total / quantity AS price, coalesce(total + 1, 0) AS next_total FROM rewrite_lines;

-- Order.
SELECT k, l.id FROM unnest(ARRAY[4, 2, 3, 1]) k LEFT JOIN LATERAL (SELECT id FROM rewrite_lines WHERE order_id = k ORDER BY id LIMIT 1) l ON true;
SELECT k, (SELECT sum(total) FROM rewrite_lines WHERE order_id = k) FROM (VALUES (2), (4), (5), (1)) v (k);
WITH o AS MATERIALIZED (SELECT id FROM rewrite_orders ORDER BY id DESC) SELECT id, (SELECT count(*) FROM rewrite_lines WHERE order_id = o.id) FROM o;
SELECT string_agg(id::text, ',') FROM (SELECT id FROM rewrite_orders ORDER BY id DESC) o WHERE (SELECT count(*) FROM rewrite_lines WHERE order_id = o.id) < 9;

-- Guards.
SELECT id, reference = 'fee' OR (SELECT sum(total) FROM rewrite_lines WHERE order_id = reference::int) > 9 FROM rewrite_orders ORDER BY id;
SELECT sum((SELECT sum(total) FROM rewrite_lines WHERE order_id = reference::int)) FILTER (WHERE reference <> 'fee') FROM rewrite_orders;
SELECT id, (SELECT count(*) FROM rewrite_lines WHERE order_id = o.id AND 100 / (order_id - 3) > 0) FROM rewrite_orders o ORDER BY id;
SELECT id, (SELECT count(*) FILTER (WHERE 100 / (order_id - 3) > 0) FROM rewrite_lines WHERE order_id = o.id) FROM rewrite_orders o ORDER BY id;
SELECT * FROM (SELECT quantity FROM rewrite_lines GROUP BY 1 HAVING quantity <> 0) s WHERE 10 / quantity > 1 ORDER BY 1;
SELECT order_id, n FROM (SELECT order_id, sum(total / quantity), count(*) n FROM rewrite_lines GROUP BY 1) s ORDER BY 1;
SELECT order_id, n FROM (SELECT order_id, array_agg(total / quantity ORDER BY id), sum(total + 1) n FROM rewrite_lines GROUP BY ROLLUP (1)) s ORDER BY 1;
SELECT id, n FROM (SELECT id, sum(total / quantity) OVER (), count(*) OVER () n FROM rewrite_lines) s ORDER BY 1;

-- Outputs of joined subqueries.
SELECT o.id, p.id, CASE WHEN is_valid THEN p.price END, next_total FROM rewrite_orders o LEFT JOIN rewrite_prices p ON order_id = o.id ORDER BY 1, 2;
SELECT o.id, p.id, CASE WHEN is_valid THEN p.price END, next_total FROM rewrite_prices p FULL JOIN rewrite_orders o ON order_id = o.id ORDER BY 1, 2;
SELECT a.price, b.price, o.* FROM rewrite_prices a JOIN rewrite_prices b USING (id) JOIN rewrite_orders o ON o.id >= a.id AND o.id <= b.order_id ORDER BY 1;
SELECT p.id, CASE WHEN is_valid THEN p.price END, g FROM rewrite_prices p JOIN rewrite_orders o ON order_id = o.id, generate_series(o.id, 2) g ORDER BY 1, 3;
WITH p AS (SELECT order_id, quantity, total / quantity AS price FROM rewrite_lines) SELECT sum(p.price) FILTER (WHERE quantity > 0) FROM p JOIN rewrite_orders ON id = order_id;
SELECT sum(s.price) FILTER (WHERE is_valid) FROM rewrite_orders JOIN (SELECT o.id, is_valid, p.price + 1 AS price FROM rewrite_prices p JOIN rewrite_orders o ON order_id = o.id) s USING (id);
SELECT p.id, to_jsonb(p) FROM rewrite_orders o LEFT JOIN rewrite_prices p ON order_id = o.id AND is_valid ORDER BY 1;
UPDATE rewrite_orders o SET price = CASE WHEN is_valid THEN p.price ELSE -1 END FROM rewrite_prices p WHERE p.id = o.id;
SELECT * FROM rewrite_orders ORDER BY id;
DELETE FROM rewrite_orders o USING rewrite_prices p, rewrite_lines l WHERE p.id = o.id AND l.id = p.id AND l.total = 8 RETURNING p.price, l.total;

-- Sharing.
SELECT (SELECT to_jsonb(e)) FROM (VALUES (1, 2)) e (a, b) UNION ALL SELECT (SELECT to_jsonb(e)) FROM (VALUES (3, 4)) e (b, a);
SELECT (SELECT a FROM (SELECT e.*) s) FROM (VALUES (1, 2)) e (a, b) UNION ALL SELECT (SELECT a FROM (SELECT e.*) s) FROM (VALUES (3, 4)) e (b, a);
DROP VIEW rewrite_prices;
DROP TABLE rewrite_orders, rewrite_lines;
