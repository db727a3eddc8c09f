CREATE DOMAIN currency AS text NOT NULL;
CREATE TABLE prices (amount int, currency currency);
CREATE TABLE snapshots (price prices);
INSERT INTO prices VALUES (1, 'USD');
INSERT INTO snapshots SELECT jsonb_populate_record(prices, '{"amount": 5}') FROM prices GROUP BY ROLLUP (prices);
SELECT count(*) FROM snapshots WHERE (price).currency IS NULL;
-- The control has a computed document.
SELECT 'control', jsonb_populate_record(prices, jsonb_build_object('amount', count(*))) FROM prices GROUP BY ROLLUP (prices);
