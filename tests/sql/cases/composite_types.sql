CREATE SCHEMA composite_types;
SET search_path = composite_types;
CREATE DOMAIN currency AS char(3) CHECK (VALUE IN ('EUR', 'USD'));
CREATE TYPE state AS ENUM ('open', 'paid');
CREATE TYPE price AS (amount numeric(8, 2), currency currency);
CREATE TYPE offer AS (title text, price price, earlier price[], state state, day date);
CREATE TYPE nothing AS ();
CREATE TYPE invalid AS (a integer, a text);
ALTER TYPE price ADD ATTRIBUTE offers offer[];

-- Input and casts.
SELECT '(1.005,EUR)'::price, ROW(2, NULL)::price, '(,)'::price IS NULL, '()'::nothing;
SELECT ' ("a ""b"", \\c","(1,EUR)","{""(2,USD)""}",paid,2024-01-02) '::offer;
SELECT ROW('', ROW(1, 'EUR'), ARRAY[ROW(2, 'USD')]::price[], 'open', '2024-01-02')::offer;
SELECT '(1)'::price;
SELECT '(1,EUR,)'::price;
SELECT '(1,"EUR)'::price;
SELECT '(1,GBP)'::text::price;
SELECT '(,,"{""(2,GBP)""}",,)'::offer;
SELECT ROW(1)::price;
SELECT ROW(true, 'EUR')::price;
SELECT '(1,EUR)'::price::offer;
SELECT ROW(1, 'EUR')::price = ROW(1.001, 'EUR'::currency), ROW(1, NULL)::price < ROW(2, NULL)::price;

-- Columns.
CREATE TABLE offers (id integer PRIMARY KEY, offer offer CHECK (((offer).price).amount >= 0),
  fee price DEFAULT ROW(1, 'EUR'));
SELECT create_distributed_table('offers', 'id') \g /dev/null
CREATE INDEX ON offers (((fee).amount));
INSERT INTO offers VALUES (1, ROW('a', ROW(3.456, 'EUR'), NULL, 'open', '2024-01-02')), (2, NULL);
INSERT INTO offers (id, offer.title, offer.price.amount, offer.earlier[1].currency, fee)
  VALUES (3, 'c', 7, 'USD', '(2,USD)'), (4, 'd', 8, 'EUR', NULL);
INSERT INTO offers (id, fee.currency) VALUES (5, 'GBP');
INSERT INTO offers (id, fee, fee.amount) VALUES (5, NULL, 1);
UPDATE offers SET offer.price.amount = 5.555, offer.title = 'b' WHERE id = 2;
UPDATE offers SET (offer.earlier[2].amount, fee.amount) = (SELECT 9, 10) WHERE id = 3;
UPDATE offers SET offer.price.amount = -1;
UPDATE offers SET fee.missing = 1;
UPDATE offers SET fee.amount = DEFAULT;
UPDATE offers SET id.amount = 1;
INSERT INTO offers (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET fee.amount = (excluded.fee).amount + 1;
COPY offers (id, offer) FROM STDIN;
6	(,"(1,GBP)",,,)
\.
CREATE TEMPORARY TABLE blank AS SELECT '(,)'::price;
ALTER TABLE blank ALTER price SET NOT NULL;
SELECT '()'::pg_temp.blank;
SELECT id, (offer).*, fee FROM offers ORDER BY fee DESC, id;
SELECT fee, count(*), array_agg((offer).price ORDER BY id) FROM offers GROUP BY fee ORDER BY 1;
SELECT id, earlier.* FROM offers, unnest((offer).earlier) AS earlier ORDER BY 1, 2;
SELECT id FROM offers WHERE (fee).amount = 10;
SELECT to_json(offer), jsonb_populate_record(NULL::offer, to_jsonb(offer)) = offer FROM offers ORDER BY id;
SELECT json_populate_record(offer, '{"price": {"amount": 0.126}}') FROM offers WHERE id = 1;
SELECT * FROM json_populate_recordset(NULL::offer, '[{"price": {"currency": "GBP"}}]');

-- Keys, and changes of attributes.
CREATE TYPE point2 AS (x integer, y integer);
CREATE DOMAIN ordered AS point2 CHECK ((VALUE).x < (VALUE).y);
CREATE TABLE places (location point2 PRIMARY KEY, span ordered, route point2[]);
SELECT create_distributed_table('places', 'location') \g /dev/null
INSERT INTO places SELECT ROW(n, n % 2)::point2, ROW(0, n)::point2, ARRAY[ROW(n, n)::point2]
  FROM generate_series(1, 4) AS n;
INSERT INTO places VALUES ('(1,1)');
UPDATE places SET span.x = 9;
UPDATE places SET span.x = 9, span.y = 10 WHERE location = '(2,0)'::point2;
ALTER TYPE point2 ADD ATTRIBUTE z integer, ADD ATTRIBUTE w text;
ALTER TYPE point2 RENAME ATTRIBUTE w TO label;
UPDATE places SET location.label = 'a' WHERE location = '(3,1,,)'::point2;
ALTER TYPE point2 DROP ATTRIBUTE z;
ALTER TYPE point2 ALTER ATTRIBUTE x TYPE bigint;
ALTER TYPE point2 RENAME TO spot;
SELECT *, pg_typeof(route) FROM places ORDER BY location;
SELECT count(*) FROM places WHERE location = '(1,1,)'::spot;

-- Row types.
CREATE TABLE history (old_row offers, template offer DEFAULT '(a,,,open,2024-01-02)');
ALTER TYPE state RENAME VALUE 'open' TO 'new';
INSERT INTO history SELECT offers FROM offers WHERE id < 3;
ALTER TABLE offers ADD note text;
ALTER TABLE offers DROP offer;
ALTER TABLE offers RENAME fee TO charge;
ALTER TABLE offers RENAME TO sales;
ALTER TABLE sales ADD itself sales;
SELECT to_json(old_row), pg_typeof(old_row), template FROM history ORDER BY (old_row).id;
SELECT pg_typeof(sales), ROW(1, NULL, 'a')::sales, ('(1,,b)'::sales).note FROM sales LIMIT 1;

-- Catalogs and dependencies.
COMMENT ON COLUMN spot.label IS 'Optional';
\d+ spot
\dT
SELECT typname, typtype, relkind, relnatts FROM pg_type JOIN pg_class ON reltype = pg_type.oid
  WHERE typrelid = pg_class.oid AND typname IN ('spot', 'sales') ORDER BY 1;
SELECT attribute_name, ordinal_position, data_type, attribute_udt_name FROM information_schema.attributes
  WHERE udt_name IN ('spot', 'offer', 'price') ORDER BY udt_name, 2;
DROP TABLE sales;
DROP TYPE price;
SET client_min_messages = warning;
ALTER TABLE sales ALTER charge DROP DEFAULT;
DROP DOMAIN currency CASCADE;
SELECT charge FROM sales ORDER BY id;
DROP TABLE sales CASCADE;
SELECT * FROM history;
DROP SCHEMA composite_types CASCADE;
