-- Expressions use an enum through a composite type, after its last column is dropped.
CREATE TYPE currency AS ENUM ('EUR', 'USD');
CREATE TYPE price AS (cents bigint, currency currency);
CREATE TABLE listings (listing_id int PRIMARY KEY, old_currency currency,
                       price price CHECK ((price).currency IS NOT NULL));
SELECT create_distributed_table('listings', 'listing_id') \gset
CREATE INDEX ON listings (((price).currency));
INSERT INTO listings VALUES (1, 'EUR', ROW(100, 'EUR')), (3, 'EUR', ROW(300, 'EUR')) RETURNING 'control', listing_id;
ALTER TABLE listings DROP COLUMN old_currency;
INSERT INTO listings VALUES (2, ROW(200, 'USD')) RETURNING 'insert', *;
UPDATE listings SET price.cents = 150 WHERE listing_id = 1 RETURNING 'update', *;
DELETE FROM listings WHERE listing_id = 3 RETURNING 'delete', *;
SELECT * FROM listings ORDER BY listing_id;
