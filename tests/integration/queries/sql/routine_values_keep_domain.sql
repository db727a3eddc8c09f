CREATE DOMAIN cents AS bigint CHECK (VALUE >= 0);
CREATE TABLE wallets (wallet_id int PRIMARY KEY, balance cents);
INSERT INTO wallets VALUES (1, 500);
CREATE FUNCTION format_amount(amount cents) RETURNS text LANGUAGE sql AS $$ SELECT round(amount / 100.0, 2) || ' EUR' $$;
CREATE FUNCTION format_amount(amount bigint) RETURNS text LANGUAGE sql AS $$ SELECT amount || ' points' $$;
CREATE FUNCTION preview_typed(price int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE wallet wallets;
BEGIN
  SELECT * INTO wallet FROM wallets;
  wallet.balance := wallet.balance - price;
  RETURN format_amount(wallet.balance);
EXCEPTION WHEN check_violation THEN RETURN 'declined';
END $$;
CREATE FUNCTION preview_record(price int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE wallet record;
BEGIN
  SELECT * INTO wallet FROM wallets;
  wallet.balance := wallet.balance - price;
  RETURN format_amount(wallet.balance);
EXCEPTION WHEN check_violation THEN RETURN 'declined';
END $$;
SELECT 'control', preview_typed(100), preview_typed(900);
SELECT 'record', preview_record(100), preview_record(900);
CREATE FUNCTION subtract_fee(amount anyelement) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN RETURN amount - 900; END';
SELECT 'polymorphic', subtract_fee(balance) FROM wallets;
CREATE FUNCTION describe_type(amount anyelement, other anyelement DEFAULT NULL) RETURNS text LANGUAGE plpgsql
  AS 'BEGIN RETURN pg_typeof(amount); END';
CREATE FUNCTION wrap_value(amount anyelement) RETURNS anyarray LANGUAGE sql AS 'SELECT ARRAY[amount]';
CREATE FUNCTION get_first(amounts anyarray) RETURNS anyelement LANGUAGE sql AS 'SELECT amounts[1]';
CREATE FUNCTION add_values(first anycompatible, second anycompatible) RETURNS anycompatible LANGUAGE plpgsql
  AS 'BEGIN RETURN first - second; END';
SELECT describe_type(balance), pg_typeof(wrap_value(balance)), pg_typeof(get_first(ARRAY[balance])),
  add_values(balance, 900), pg_typeof(add_values(balance, balance)) FROM wallets;
DO $$
DECLARE wallet record;
BEGIN
  FOR wallet IN SELECT * FROM wallets LOOP
    RAISE NOTICE '%', 1 / (format_amount(wallet.balance) = '5.00 EUR')::int;
  END LOOP;
  SELECT 1 AS wallet_id, 5::bigint AS balance INTO wallet;
  wallet.balance := -1;
END $$;
