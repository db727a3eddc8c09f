-- A domain inherits a default that calls a stored function.
CREATE FUNCTION get_default_currency() RETURNS text LANGUAGE sql STABLE AS $$ SELECT 'EUR' $$;
CREATE DOMAIN currency AS text DEFAULT get_default_currency();
CREATE DOMAIN payout_currency AS currency CHECK (VALUE IN ('EUR', 'USD'));
CREATE TABLE orders (order_id int PRIMARY KEY, currency currency);
CREATE TABLE payouts (payout_id int PRIMARY KEY, currency payout_currency);
INSERT INTO orders (order_id) VALUES (1) RETURNING 'control', currency;
INSERT INTO payouts (payout_id) VALUES (1) RETURNING 'default', currency;
INSERT INTO payouts VALUES (2, 'USD') RETURNING 'explicit', currency;
