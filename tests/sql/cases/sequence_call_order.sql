-- Checks that sequence functions run in PostgreSQL's order within one statement.
SET client_min_messages = warning;
CREATE SEQUENCE call_numbers;
CREATE TABLE call_orders (id bigserial PRIMARY KEY, buyer text UNIQUE, number bigint);
CREATE TABLE call_items (order_id bigint, product text);
CREATE TABLE call_pairs (a bigint DEFAULT nextval('call_numbers'), b bigint, c bigint DEFAULT currval('call_numbers'));
SELECT create_distributed_table('call_orders', 'id') \g /dev/null
SELECT create_distributed_table('call_items', 'order_id') \g /dev/null
SELECT create_distributed_table('call_pairs', 'a') \g /dev/null

-- Batches.
SELECT n, currval('call_numbers') FROM (SELECT nextval('call_numbers') n FROM generate_series(1, 3)) s;
SELECT g, lastval() FROM generate_series(1, 6) g WHERE nextval('call_numbers') % 2 = 0;
SELECT g, nextval('public.CALL_NUMBERS') FROM generate_series(1, 6) g WHERE currval('call_numbers') % 4 <> 0;
SELECT n, nextval('call_numbers') FROM (SELECT nextval('call_numbers') n FROM generate_series(1, 3)) s;
SELECT n, lastval() FROM (VALUES (nextval('call_numbers')), (nextval('call_numbers'))) v (n);
SELECT n, m FROM (SELECT nextval('call_numbers') n FROM generate_series(1, 3)) s, LATERAL (SELECT lastval() - n m) l;
SELECT n, (SELECT lastval() - n) FROM (SELECT nextval('call_numbers') n FROM generate_series(1, 3)) s;
SELECT n, lastval() FROM (SELECT (SELECT nextval('call_numbers') + 0 * g) n FROM generate_series(1, 3) g) s;
SELECT lastval() FROM (SELECT (SELECT nextval('call_numbers') + 0 * g) n FROM generate_series(1, 3) g) s;
SELECT n, generate_series(1, 2), lastval() FROM (SELECT nextval('call_numbers') n FROM generate_series(1, 2)) s;
SELECT n, lastval() FROM (SELECT nextval('call_numbers') n FROM generate_series(1, 5) OFFSET 1 LIMIT 2) s;
SELECT n, lastval() FROM (SELECT nextval('call_numbers') n FROM generate_series(1, 2) UNION ALL SELECT nextval('call_numbers')) s;
SELECT n, g, lastval() FROM (SELECT nextval('call_numbers') n FROM generate_series(1, 3)) s LEFT JOIN generate_series(1, 2) g ON true;
SELECT sum(lastval() - n) FROM (SELECT nextval('call_numbers') n FROM generate_series(1, 3000)) s;
SELECT g, nextval('call_numbers') FROM generate_series(1, 3) g ORDER BY (SELECT -g);
SELECT g, nextval('call_numbers') FROM generate_series(1, 3) g ORDER BY random() * 0 - g;
SELECT (nextval('call_numbers'), 1) < (100000, 1), (ROW(nextval('call_numbers'), nextval('call_numbers'))).f2;
SELECT (nextval('call_numbers') * 0, 1) < (0, 2), (nextval('call_numbers') * 0, 1) >= (0.0, 2), (nextval('call_numbers'), 1) > (NULL, 2), lastval();

-- Defaults and VALUES.
INSERT INTO call_pairs (b) VALUES (nextval('call_numbers')), (nextval('call_numbers'));
INSERT INTO call_pairs (b) VALUES (currval('call_numbers')), (currval('call_numbers'));
INSERT INTO call_pairs (b, a) VALUES (nextval('call_numbers'), DEFAULT), (lastval(), nextval('call_numbers'));
INSERT INTO call_pairs (b, a) VALUES (nextval('call_numbers'), nextval('call_numbers'));
INSERT INTO call_pairs (b) SELECT nextval('call_numbers') FROM generate_series(1, 2);
INSERT INTO call_pairs (b) SELECT currval('call_numbers') FROM generate_series(1, 2);
INSERT INTO call_pairs (b) VALUES ((SELECT currval('call_numbers')));
INSERT INTO call_pairs (b) VALUES ((SELECT g FROM generate_series(1, 20000) g WHERE g = (SELECT lastval())));
SELECT * FROM call_pairs ORDER BY a;
UPDATE call_pairs SET c = (SELECT currval('call_numbers')), b = nextval('call_numbers') WHERE a = (SELECT min(a) FROM call_pairs) RETURNING b, c;
UPDATE call_pairs SET c = DEFAULT, b = nextval('call_numbers');
SELECT count(*) FROM call_pairs WHERE b <> c;
UPDATE call_pairs SET b = currval('call_numbers') WHERE nextval('call_numbers') > 0;
SELECT count(DISTINCT b) FROM call_pairs;

-- Subqueries.
SELECT nextval('call_numbers'), (SELECT lastval()) FROM generate_series(1, 2);
SELECT (SELECT lastval()), nextval('call_numbers'), (SELECT lastval()), lastval() IN (SELECT lastval());
SELECT (SELECT lastval()) FROM generate_series(1, 2) WHERE nextval('call_numbers') > 0;
WITH c AS (SELECT currval('call_numbers') v) SELECT nextval('call_numbers'), (SELECT v FROM c);
WITH n AS (SELECT nextval('call_numbers') v) SELECT count(*) FROM n WHERE v = (SELECT currval('call_numbers'));

-- Modifications in WITH.
WITH o AS (INSERT INTO call_orders (buyer) VALUES ('ana'), ('ben'), ('cy') RETURNING buyer) INSERT INTO call_items SELECT currval('call_orders_id_seq'), buyer FROM o;
WITH o AS (INSERT INTO call_orders (buyer) VALUES ('di'), ('ana'), ('ed') ON CONFLICT DO NOTHING RETURNING buyer) INSERT INTO call_items SELECT lastval(), buyer FROM o;
WITH o AS (INSERT INTO call_orders (buyer) VALUES ('flo'), ('ana') RETURNING buyer) INSERT INTO call_items SELECT lastval(), buyer FROM o;
WITH o AS (INSERT INTO call_orders (buyer) VALUES ('gus'), ('hal') RETURNING id) SELECT id = lastval() FROM o LIMIT 1;
SELECT buyer, product FROM call_orders LEFT JOIN call_items ON order_id = id ORDER BY 1;
WITH o AS (UPDATE call_orders SET number = nextval('call_numbers') RETURNING number) SELECT count(*) FROM o WHERE number = lastval();
INSERT INTO call_orders (buyer) VALUES ('ida'), ('ana') RETURNING currval('call_orders_id_seq');
SELECT count(*) FROM call_orders;
DROP TABLE call_orders, call_items, call_pairs;
DROP SEQUENCE call_numbers;
