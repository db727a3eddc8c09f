-- `xmax = 0` in RETURNING tells an inserted row from an updated one.
SET client_min_messages = warning;
DROP TABLE IF EXISTS stock;
CREATE TABLE stock (id int PRIMARY KEY, code text UNIQUE, amount int);
SELECT create_distributed_table('stock', 'id') \g /dev/null
INSERT INTO stock VALUES (1, 'a', 1), (2, 'b', 1) RETURNING *, xmax = 0 AS is_inserted;
INSERT INTO stock AS s VALUES (3, 'c', 1), (1, 'a', 5), (4, 'd', 1) ON CONFLICT (id) DO UPDATE SET amount = s.amount + excluded.amount
  RETURNING s, s.xmax = 0 AS is_inserted, xmax <> 0 AS is_updated;
INSERT INTO stock VALUES (10, 'b', 1), (11, 'e', 1) ON CONFLICT (code) DO UPDATE SET amount = 7
  RETURNING id, CASE WHEN xmax::text::int > 0 THEN 'updated' ELSE 'inserted' END, xmax::text = '0', (SELECT count(*) FROM stock WHERE id = 1);
WITH upserted AS (
  INSERT INTO stock SELECT n, 'n' || n, 0 FROM generate_series(1, 20) n ON CONFLICT (id) DO UPDATE SET amount = 0 RETURNING xmax = 0 AS is_inserted)
SELECT is_inserted, count(*) FROM upserted GROUP BY 1 ORDER BY 1;
INSERT INTO stock VALUES (1, 'z', 1), (30, 'y', 1) ON CONFLICT DO NOTHING RETURNING id, xmax = 0;
DROP TABLE stock;
