-- INSERT ... ON CONFLICT on the primary key.
SET client_min_messages = warning;
DROP TABLE IF EXISTS stock, stock_log;
CREATE TABLE stock (shop bigint, item int, count int NOT NULL DEFAULT 7 CONSTRAINT positive CHECK (count >= 0), note text, PRIMARY KEY (shop, item));
SELECT create_distributed_table('stock', 'shop') \g /dev/null
INSERT INTO stock VALUES (1, 1, 10), (2, 1, 20), (3, 1, 30);
INSERT INTO stock VALUES (1, 1, 11), (4, 1, 40), (4, 1, 41), (5, 1, 50) ON CONFLICT DO NOTHING RETURNING *;
INSERT INTO stock AS s VALUES (3, 1, 1), (6, 1, 60), (1, 1, 100), (2, 1, 5) ON CONFLICT (item, shop) DO UPDATE SET count = s.count + excluded.count WHERE excluded.count > 1 RETURNING *;
INSERT INTO stock VALUES (1, 1, 1, 'x') ON CONFLICT ON CONSTRAINT stock_pkey DO UPDATE SET (count, note) = (DEFAULT, excluded.note || current_schema) RETURNING *;
INSERT INTO stock VALUES (2, 1, 1) ON CONFLICT (shop, item, shop) WHERE count > 0 DO UPDATE SET count = (SELECT max(count) FROM stock) RETURNING *;
-- A row is affected twice only if the statement has written it.
INSERT INTO stock VALUES (7, 1, 1), (8, 1, 1), (7, 1, 2) ON CONFLICT (shop, item) DO UPDATE SET count = 0;
INSERT INTO stock VALUES (1, 1, 1), (1, 1, 2) ON CONFLICT (shop, item) DO UPDATE SET count = 0;
INSERT INTO stock VALUES (1, 1, 1), (1, 1, 2) ON CONFLICT (shop, item) DO UPDATE SET count = excluded.count WHERE excluded.count = 2 RETURNING *;
-- An update of the key frees the old one.
INSERT INTO stock VALUES (1, 1, 3), (1, 1, 4) ON CONFLICT (shop, item) DO UPDATE SET item = 2 RETURNING *;
INSERT INTO stock VALUES (1, 1, 3) ON CONFLICT (shop, item) DO UPDATE SET item = 2;
-- Constraints apply to the proposed row and to the updated one.
INSERT INTO stock VALUES (1, 1, -1) ON CONFLICT DO NOTHING;
INSERT INTO stock VALUES (1, 1, NULL) ON CONFLICT DO NOTHING;
INSERT INTO stock VALUES (1, 1, 1) ON CONFLICT (shop, item) DO UPDATE SET count = -1;
-- Invalid targets and names.
INSERT INTO stock VALUES (1, 1, 1) ON CONFLICT DO UPDATE SET count = 1;
INSERT INTO stock VALUES (1, 1, 1) ON CONFLICT (shop) DO NOTHING;
INSERT INTO stock VALUES (1, 1, 1) ON CONFLICT (shop, missing) DO NOTHING;
INSERT INTO stock VALUES (1, 1, 1) ON CONFLICT (shop DESC, item) DO NOTHING;
INSERT INTO stock VALUES (1, 1, 1) ON CONFLICT ON CONSTRAINT positive DO NOTHING;
INSERT INTO stock VALUES (1, 1, 1) ON CONFLICT ON CONSTRAINT missing DO NOTHING;
INSERT INTO stock VALUES (1, 1, 1) ON CONFLICT (shop, item) DO UPDATE SET count = count + 1;
INSERT INTO stock VALUES (1, 1, 1) ON CONFLICT (shop, item) DO UPDATE SET count = 1 RETURNING excluded.count;
INSERT INTO stock VALUES (1, 1, 1) ON CONFLICT (shop, item) DO UPDATE SET count = sum(excluded.count);
-- Earlier statements of the transaction.
BEGIN;
DELETE FROM stock WHERE shop = 3;
PREPARE add_stock AS INSERT INTO stock VALUES ($1, 1, $2) ON CONFLICT (shop, item) DO UPDATE SET count = stock.count + $2 RETURNING count;
EXECUTE add_stock(3, 5);
EXECUTE add_stock(3, 6);
COMMIT;
SELECT * FROM stock ORDER BY 1, 2;
-- The first of several proposed rows wins, also when the input needs several requests.
INSERT INTO stock SELECT 100 + n % 3, n % 9001, n, repeat('x', 500) FROM generate_series(1, 40000) AS n ON CONFLICT DO NOTHING;
SELECT count(*), sum(count) FROM stock;
CREATE TABLE stock_log (shop bigint);
SELECT create_distributed_table('stock_log', 'shop') \g /dev/null
INSERT INTO stock_log VALUES (1), (1) ON CONFLICT DO NOTHING;
INSERT INTO stock_log VALUES (1) ON CONFLICT (shop) DO NOTHING;
DROP TABLE stock, stock_log;
