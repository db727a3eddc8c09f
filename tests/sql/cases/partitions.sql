-- Partitioned tables: routing, pruning, row movement, and the three strategies.
SET client_min_messages = warning;
CREATE TABLE orders (buyer_id bigint, order_id bigint, ordered_on date, total int NOT NULL DEFAULT 7,
                     PRIMARY KEY (buyer_id, order_id, ordered_on)) PARTITION BY RANGE (ordered_on);
INSERT INTO orders VALUES (1, 1, '2025-01-01', 1);
CREATE TABLE february PARTITION OF orders FOR VALUES FROM ('2025-02-01') TO ('2025-03-01');
SELECT create_distributed_table('orders', 'buyer_id') \g /dev/null
CREATE TABLE january PARTITION OF orders FOR VALUES FROM (date '2024-12-31' + 1) TO ('2025-02-01');
CREATE TABLE IF NOT EXISTS january PARTITION OF orders DEFAULT;
CREATE TABLE overlapping PARTITION OF orders FOR VALUES FROM ('2025-02-28') TO (MAXVALUE);
CREATE TABLE empty PARTITION OF orders FOR VALUES FROM ('2026-01-01') TO ('2026-01-01');
CREATE TABLE listed PARTITION OF orders FOR VALUES IN ('2026-01-01');
CREATE TABLE nested PARTITION OF january DEFAULT;
CREATE TABLE without_limit PARTITION OF orders FOR VALUES FROM (NULL) TO ('2020-01-01');
CREATE UNIQUE INDEX ON orders (buyer_id, order_id);
CREATE INDEX ON orders (total);
INSERT INTO orders SELECT id % 5, id, date '2025-01-01' + id, id * 100 FROM generate_series(0, 58) id;
SELECT tableoid::regclass, count(*) FROM orders GROUP BY 1 ORDER BY 2;
SELECT count(*) FROM ONLY orders;
UPDATE ONLY orders SET total = 0;
DELETE FROM ONLY orders;
INSERT INTO january VALUES (1, 100, '2025-02-01');
INSERT INTO orders VALUES (1, 100, '2025-02-01') RETURNING tableoid::regclass, *;
INSERT INTO orders VALUES (1, 100, '2025-02-01', 1) ON CONFLICT (buyer_id, order_id, ordered_on)
    DO UPDATE SET total = orders.total + excluded.total RETURNING *;
INSERT INTO orders VALUES (1, 100, '2025-02-01', 1) ON CONFLICT (buyer_id, order_id, ordered_on)
    DO UPDATE SET ordered_on = '2025-01-05';
COPY orders FROM STDIN;
2	101	2025-01-15	5
3	102	2025-02-15	5
\.
COPY february FROM STDIN;
2	103	2025-01-15	5
\.
-- The order of the primary key is not that of the partitions.
SELECT order_id FROM orders WHERE buyer_id = 1 ORDER BY order_id LIMIT 4;
SELECT order_id FROM orders ORDER BY buyer_id DESC, order_id DESC LIMIT 4;
SELECT order_id FROM orders WHERE total = 5 ORDER BY total, buyer_id LIMIT 1;
SELECT min(order_id), max(order_id) FROM orders WHERE buyer_id = 2;
SELECT min(total), max(total) FROM january;
PREPARE count_days(date, date) AS SELECT count(*) FROM orders WHERE ordered_on > $1 AND ordered_on <= $2;
EXECUTE count_days('2025-01-30', '2025-02-01');
EXECUTE count_days('2025-02-27', '2026-01-01');
EXECUTE count_days(NULL, '2026-01-01');
SELECT count(*) FROM orders WHERE ordered_on IN ('2025-01-31', '2025-02-01', '2030-01-01');
SELECT count(*) FROM orders WHERE ordered_on < timestamp '2025-02-01 00:00:01';
SELECT count(*), count(january.tableoid), count(february.order_id)
    FROM orders LEFT JOIN january USING (buyer_id, order_id) LEFT JOIN february USING (buyer_id, order_id);
UPDATE orders SET ordered_on = '2025-02-15', buyer_id = 77 WHERE order_id = 3 RETURNING tableoid::regclass, *;
UPDATE orders SET ordered_on = '2025-02-15' WHERE order_id = 4 RETURNING tableoid::regclass, *;
UPDATE january SET ordered_on = '2025-02-15' WHERE order_id = 5;
UPDATE orders SET ordered_on = ordered_on + 10;
CREATE TABLE others PARTITION OF orders DEFAULT;
CREATE TABLE second_default PARTITION OF orders DEFAULT;
UPDATE orders SET ordered_on = ordered_on + 10, total = total + 1;
\echo :ROW_COUNT
CREATE TABLE march PARTITION OF orders FOR VALUES FROM ('2025-03-01') TO ('2025-04-01');
CREATE TABLE april PARTITION OF orders FOR VALUES FROM ('2025-04-01') TO ('2025-05-01');
SELECT tableoid::regclass, count(*), sum(total) FROM orders GROUP BY 1 ORDER BY 2;
SELECT order_id FROM orders WHERE total = 401;
MERGE INTO orders USING (VALUES (20, date '2025-04-02'), (21, NULL), (200, '2025-04-03')) AS source (id, day)
    ON order_id = id WHEN MATCHED AND day IS NULL THEN DELETE WHEN MATCHED THEN UPDATE SET ordered_on = day
    WHEN NOT MATCHED THEN INSERT VALUES (1, id, day);
MERGE INTO april USING (VALUES (20), (22)) AS source (id) ON order_id = id
    WHEN MATCHED THEN UPDATE SET total = 0 WHEN NOT MATCHED THEN INSERT VALUES (1, id, '2025-04-04');
SELECT * FROM april ORDER BY order_id;
BEGIN;
DROP TABLE january;
SELECT count(*) FROM orders;
ROLLBACK;
TRUNCATE ONLY orders;
TRUNCATE others, april;
DROP TABLE january;
INSERT INTO orders VALUES (0, 0, '2025-01-11', 1);
SELECT tableoid::regclass, order_id FROM orders WHERE total IN (1, 101) ORDER BY 2;
SELECT count(*) FROM orders;
TRUNCATE orders;
SELECT count(*) FROM february;
DROP TABLE orders;
SELECT * FROM february;

-- Sub-partitions, NULL keys, and a table without a primary key.
CREATE TYPE region AS ENUM ('north', 'south', 'west');
CREATE TABLE events (region region, year int, month int, account_id bigint, note text) PARTITION BY LIST (region);
CREATE TABLE north PARTITION OF events FOR VALUES IN ('north', NULL) PARTITION BY RANGE (year, month);
CREATE TABLE north_old PARTITION OF north FOR VALUES FROM (MINVALUE, MINVALUE) TO (2024, MAXVALUE);
CREATE TABLE north_spring PARTITION OF north FOR VALUES FROM (2025, 1) TO (2025, 7);
CREATE TABLE north_rest PARTITION OF north DEFAULT;
CREATE TABLE north_invalid PARTITION OF north FOR VALUES FROM (2030, 1) TO (MAXVALUE, 1);
CREATE TABLE north_invalid PARTITION OF north FOR VALUES FROM (2030) TO (2031);
CREATE TABLE south PARTITION OF events FOR VALUES IN ('south') PARTITION BY HASH (account_id, note);
CREATE TABLE south_0 PARTITION OF south FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE south_1 PARTITION OF south FOR VALUES WITH (MODULUS 4, REMAINDER 1);
CREATE TABLE south_2 PARTITION OF south FOR VALUES WITH (MODULUS 4, REMAINDER 2);
CREATE TABLE south_2 PARTITION OF south FOR VALUES WITH (MODULUS 3, REMAINDER 2);
CREATE TABLE south_2 PARTITION OF south DEFAULT;
CREATE TABLE south_3 PARTITION OF south FOR VALUES WITH (MODULUS 4, REMAINDER 3);
CREATE INDEX ON events (note);
INSERT INTO events SELECT (ARRAY['north', 'south', NULL])[id % 3 + 1]::region, 2023 + id % 4, nullif(id % 13, 0),
    (id - 50) * 100000000, nullif('note ' || id % 7, 'note 0') FROM generate_series(1, 200) id;
SELECT create_distributed_table('events', 'account_id') \g /dev/null
INSERT INTO events VALUES ('west');
INSERT INTO south VALUES ('north');
SELECT tableoid::regclass::text, count(*), sum(account_id) FROM events GROUP BY 1 ORDER BY 1;
SELECT count(*) FROM events WHERE region IS NULL AND year = 2025;
SELECT count(*) FROM events WHERE year = 2025 AND month IN (6, 7);
SELECT count(*) FROM events WHERE year < 2025 AND region <= 'north';
SELECT count(*) FROM events WHERE year >= 2024 AND month IS NULL;
SELECT count(*) FROM events WHERE account_id = 200000000 AND note = 'note 3';
UPDATE north SET month = 8 WHERE month = 6;
UPDATE north SET region = 'south';
UPDATE events SET region = 'south', note = 'moved' WHERE year = 2026;
SELECT tableoid::regclass::text, count(*) FROM events WHERE note = 'moved' GROUP BY 1 ORDER BY 1;
DELETE FROM north WHERE note = 'note 1';
SELECT relid, parentrelid, isleaf, level FROM pg_partition_tree('events') ORDER BY relid::text;
SELECT pg_partition_ancestors('south_1'), pg_partition_root('south_1');
SELECT relname, relkind, relispartition, relhassubclass, pg_get_partkeydef(oid), pg_get_expr(relpartbound, oid)
    FROM pg_class WHERE relnamespace = current_schema::regnamespace ORDER BY 1;
SELECT inhrelid::regclass::text, inhparent::regclass FROM pg_inherits
    JOIN pg_class ON oid = inhrelid WHERE relnamespace = current_schema::regnamespace ORDER BY 1;
SELECT partrelid::regclass::text, partstrat, partnatts, partdefid::regclass, partattrs FROM pg_partitioned_table
    JOIN pg_class ON oid = partrelid WHERE relnamespace = current_schema::regnamespace ORDER BY 1;
ALTER TABLE events DETACH PARTITION north;
SELECT tableoid::regclass::text, count(*) FROM north GROUP BY 1 ORDER BY 1;
SELECT count(*) FROM events;
ALTER TABLE events ATTACH PARTITION north FOR VALUES IN ('north');
ALTER TABLE events ATTACH PARTITION north DEFAULT;
DROP TABLE south;
SELECT tableoid::regclass::text, count(*) FROM events WHERE note = 'note 2' GROUP BY 1 ORDER BY 1;

-- Each type of a hash key.
CREATE TABLE hashed (a int2, b int, c varchar, d uuid, e date, f bytea, g timestamp, h timestamptz)
    PARTITION BY HASH (a, b, c, d, e, f, g, h);
CREATE TABLE hashed_0 PARTITION OF hashed FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE hashed_1 PARTITION OF hashed FOR VALUES WITH (MODULUS 2, REMAINDER 1);
INSERT INTO hashed SELECT id, id * 1000, id, md5(id::text)::uuid, date '2000-01-01' + id * 90, id::text::bytea,
    timestamp '2000-01-01' + id * interval '1 year', timestamptz '2025-01-01 00:00+00' + id * interval '1 hour'
    FROM generate_series(-20, 20) id;
SELECT array_agg(a ORDER BY a) FROM hashed_0;
CREATE TABLE invalid (a int) PARTITION BY RANGE (b);
CREATE TABLE invalid (a int, b int) PARTITION BY LIST (a, b);
CREATE TABLE invalid (a int PRIMARY KEY, b int) PARTITION BY LIST (b);
CREATE TEMP TABLE scratch (a int) PARTITION BY LIST (a);
CREATE TABLE scratch_1 PARTITION OF scratch FOR VALUES IN (1);
CREATE TEMP TABLE scratch_1 PARTITION OF scratch FOR VALUES IN (1);
INSERT INTO scratch VALUES (1);
TRUNCATE scratch_1;
SELECT * FROM scratch;
DROP TABLE events, hashed, scratch;
DROP TYPE region;

-- A lookup through a global primary key reads its keys in each partition.
CREATE TABLE tickets (id int PRIMARY KEY, owner int) PARTITION BY HASH (id);
SELECT create_distributed_table('tickets', 'owner') \g /dev/null
SELECT format('CREATE TABLE tickets_%s PARTITION OF tickets FOR VALUES WITH (MODULUS 20, REMAINDER %s)', n, n) FROM generate_series(0, 19) n \gexec
INSERT INTO tickets SELECT n, n % 7 FROM generate_series(1, 5000) n;
SELECT id FROM tickets WHERE id IN (3, 6, 9, 12, 7000) ORDER BY 1;
UPDATE tickets SET owner = 0 WHERE id IN (1, 2, 3);
SELECT count(*), sum(id) FROM tickets WHERE id = ANY (ARRAY(SELECT generate_series(1, 4000)));
DROP TABLE tickets;
